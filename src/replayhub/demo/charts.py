"""SVG charts of a quantity over time, with the faults marked."""

import math
from collections.abc import Iterable
from html import escape

from replayhub.demo.records import Fault

SERIES_COLORS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7")  # Distinguishable with color vision deficiencies.
WIDTH, HEIGHT = 860, 330
LEFT, RIGHT, TOP, BOTTOM = 50, 740, 50, 300

Points = Iterable[tuple[float, float]]


def _choose_tick_interval(max_value: float) -> float:
    magnitude = 10.0 ** math.floor(math.log10(max_value / 6))
    return next(factor * magnitude for factor in (1, 2, 5, 10) if factor * magnitude >= max_value / 6)


class TimeChart:
    def __init__(self, title: str, max_time: float, max_value: float, faults: Iterable[Fault]) -> None:
        self._title = title
        self._max_time = max_time
        self._elements: list[str] = []
        self._series_count = 0
        value_interval = _choose_tick_interval(max_value or 1)
        value_tick_count = math.ceil((max_value or 1) / value_interval)
        self._max_value = value_tick_count * value_interval
        self._add_text(0, 16, title, "start")
        for index in range(value_tick_count + 1):
            _, y = self._project_point(0, index * value_interval)
            self._elements.append(f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#e2e6ec"/>')
            self._add_text(LEFT - 8, y + 4, f"{index * value_interval:g}", "end")
        time_interval = _choose_tick_interval(max_time)
        for index in range(int(max_time / time_interval) + 1):
            x, _ = self._project_point(index * time_interval, 0)
            self._add_text(x, BOTTOM + 20, f"{index * time_interval:g} s", "middle")
        for index, fault in enumerate(faults):
            x, _ = self._project_point(fault.time, 0)
            label_y = TOP - 10 - 15 * (index % 2)  # Adjacent labels would overlap on one line.
            self._elements.append(f'<path d="M{x} {label_y + 4}V{BOTTOM}" stroke="#4a5565" stroke-dasharray="4"/>')
            self._add_text(x, label_y, fault.description, "middle")

    def add_line(self, label: str, points: Points) -> None:
        coordinates = " ".join("{},{}".format(*self._project_point(*point)) for point in points)
        color = self._add_legend_entry(label)
        self._elements.append(f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="2"/>')

    def add_scatter(self, label: str, points: Points) -> None:
        circles = "".join('<circle cx="{}" cy="{}" r="3"/>'.format(*self._project_point(*point)) for point in points)
        color = self._add_legend_entry(label)
        self._elements.append(f'<g fill="{color}" fill-opacity="0.7">{circles}</g>')

    def render_svg(self) -> str:
        return (
            f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" role="img" '
            f'aria-label="{escape(self._title)}" font-family="sans-serif" font-size="12" fill="#4a5565">'
            f"{''.join(self._elements)}</svg>"
        )

    def _project_point(self, time: float, value: float) -> tuple[float, float]:
        x = LEFT + (RIGHT - LEFT) * time / self._max_time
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
