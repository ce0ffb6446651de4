"""SVG charts of a quantity over time or gradient steps, with events marked."""

import math
from collections.abc import Iterable
from html import escape

SERIES_COLORS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#1c2430")  # Safe for color vision deficiencies.
WIDTH, HEIGHT = 860, 330
LEFT, RIGHT, TOP, BOTTOM = 50, 740, 62, 300

Points = Iterable[tuple[float, float]]


def _choose_tick_interval(max_value: float) -> float:
    magnitude = 10.0 ** math.floor(math.log10(max_value / 6))
    return next(factor * magnitude for factor in (1, 2, 5, 10) if factor * magnitude >= max_value / 6)


class Chart:
    def __init__(
        self, title: str, max_x: float, max_value: float, markers: Iterable[tuple[float, str]], x_unit: str = " s"
    ) -> None:
        self._title = title
        self._max_x = max_x
        self._elements: list[str] = []
        self._series_count = 0
        value_interval = _choose_tick_interval(max_value or 1)
        value_tick_count = math.ceil((max_value or 1) / value_interval)
        self._max_value = value_tick_count * value_interval
        self._add_text(8, 16, title, "start")
        for index in range(value_tick_count + 1):
            _, y = self._project_point(0, index * value_interval)
            self._elements.append(f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#e2e6ec"/>')
            self._add_text(LEFT - 8, y + 4, f"{index * value_interval:g}", "end")
        x_interval = _choose_tick_interval(max_x)
        for index in range(int(max_x / x_interval) + 1):
            x, _ = self._project_point(index * x_interval, 0)
            self._add_text(x, BOTTOM + 20, f"{index * x_interval:,g}{x_unit}", "middle")
        for index, (marker_x, label) in enumerate(markers):
            x, _ = self._project_point(marker_x, 0)
            label_y = TOP - 10 - 15 * (index % 2)  # Adjacent labels would overlap on one line.
            self._elements.append(f'<path d="M{x} {label_y + 4}V{BOTTOM}" stroke="#4a5565" stroke-dasharray="4"/>')
            self._add_text(x, label_y, label, "middle")

    def add_line(self, label: str, points: Points, band_outline: Points = ()) -> None:
        color, coordinates = self._add_legend_entry(label), self._format_points(points)
        if band_coordinates := self._format_points(band_outline):
            self._elements.append(f'<polygon points="{band_coordinates}" fill="{color}" fill-opacity="0.15"/>')
        self._elements.append(f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="2"/>')

    def add_scatter(self, label: str, points: Points) -> None:
        circles = "".join('<circle cx="{}" cy="{}" r="3"/>'.format(*self._project_point(*point)) for point in points)
        color = self._add_legend_entry(label)
        self._elements.append(f'<g fill="{color}" fill-opacity="0.7">{circles}</g>')

    def render_svg(self) -> str:
        return (
            f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" role="img" '
            f'aria-label="{escape(self._title)}" font-family="sans-serif" font-size="12" fill="#4a5565">'
            f'<rect width="100%" height="100%" fill="#fff"/>{"".join(self._elements)}</svg>'
        )

    def _format_points(self, points: Points) -> str:
        return " ".join("{},{}".format(*self._project_point(*point)) for point in points)

    def _project_point(self, x_value: float, value: float) -> tuple[float, float]:
        x = LEFT + (RIGHT - LEFT) * x_value / self._max_x
        return round(x, 1), round(BOTTOM - (BOTTOM - TOP) * value / self._max_value, 1)

    def _add_text(self, x: float, y: float, text: str, anchor: str) -> None:
        self._elements.append(f'<text x="{x:g}" y="{y:g}" text-anchor="{anchor}">{escape(text)}</text>')

    def _add_legend_entry(self, label: str) -> str:
        """Return the color of the new series."""
        color, y = SERIES_COLORS[self._series_count % len(SERIES_COLORS)], TOP + 20 * self._series_count
        self._series_count += 1
        self._elements.append(f'<rect x="{RIGHT + 16}" y="{y}" width="10" height="10" fill="{color}"/>')
        self._add_text(RIGHT + 32, y + 9, label, "start")
        return color
