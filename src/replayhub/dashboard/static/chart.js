// Draws the hubs' throughput over time.

import { createElement, formatRate, replaceContent } from "./elements.js";

// `index` is that of the series' byte count in a sample, which starts with its time.
const SERIES = [
  { className: "downloaded", label: "Hubs to sites", index: 2 },
  { className: "replicated", label: "Between hubs", index: 3 },
  { className: "uploaded", label: "Sites to hubs", index: 1 },
];
const MARGIN = { left: 72, right: 18, top: 14, bottom: 22 };
const MIN_SAMPLE_COUNT = 31;
const TICK_COUNT = 4;

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

function computeAxisLimit(maxBytesPerSecond) {
  const minStepBits = Math.max(1000, (8 * maxBytesPerSecond) / TICK_COUNT);
  const magnitude = 10 ** Math.floor(Math.log10(minStepBits));
  const stepBits = magnitude * [1, 1.5, 2, 2.5, 5, 10].find((factor) => factor * magnitude >= minStepBits);
  return (stepBits * TICK_COUNT) / 8;
}

export function renderChart(traffic) {
  // A network that has just become busy fills the width.
  const firstBusyIndex = traffic.samples.findIndex(([, ...byteCounts]) => byteCounts.some(Boolean));
  const samples = traffic.samples.slice(Math.max(0, Math.min(firstBusyIndex, traffic.samples.length - MIN_SAMPLE_COUNT)));
  const getRate = (sample, series) => sample[series.index] / traffic.sample_seconds;
  const { clientWidth: width, clientHeight: height } = document.getElementById("chart");
  const limit = computeAxisLimit(Math.max(...SERIES.flatMap((series) => samples.map((sample) => getRate(sample, series)))));
  const getX = (index) => MARGIN.left + ((width - MARGIN.left - MARGIN.right) * index) / (samples.length - 1);
  const getY = (rate) => MARGIN.top + (height - MARGIN.top - MARGIN.bottom) * (1 - rate / limit);
  const chart = createShape("svg", { width, height, role: "img", "aria-label": "Throughput of the hubs over time" });

  for (let tick = 0; tick <= TICK_COUNT; tick++) {
    const rate = (limit * tick) / TICK_COUNT;
    const y = getY(rate);
    chart.append(
      createShape("line", { x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y }),
      createShape("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, tick ? formatRate(rate) : "0"),
    );
  }
  const labelSeconds = 60 * Math.ceil((samples.length * traffic.sample_seconds) / 60 / Math.max(1, width / 130));
  for (const [index, [time]] of samples.entries()) {
    if (time % labelSeconds) continue;
    const label = new Date(1000 * time).toLocaleTimeString([], { hour: "2-digit", minute: "2-digit", hourCycle: "h23" });
    chart.append(createShape("text", { x: getX(index), y: height - 5, "text-anchor": "middle" }, label));
  }
  for (const series of SERIES) {
    const points = samples.map((sample, index) => `${getX(index)},${getY(getRate(sample, series))}`).join(" ");
    const area = `${getX(0)},${getY(0)} ${points} ${getX(samples.length - 1)},${getY(0)}`;
    chart.append(
      createShape("polygon", { class: series.className, points: area }),
      createShape("polyline", { class: series.className, points }),
    );
  }
  replaceContent("chart", chart);
  const createKey = (series) => {
    const rate = createElement("strong", "", formatRate(getRate(samples.at(-1), series)));
    return createElement("span", series.className, `${series.label} `, rate);
  };
  replaceContent("legend", ...SERIES.map(createKey));
}
