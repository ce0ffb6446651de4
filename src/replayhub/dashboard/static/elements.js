// Formats values and builds elements. Strings only ever become text nodes, so no name or reason is parsed as HTML.

export const MISSING = "–";

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createTable(headers, rows, emptyText) {
  if (!rows.length) return createElement("p", "note", emptyText);
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const body = createElement("tbody", "");
  for (const cells of rows) body.appendChild(createRow("td", cells)).firstChild.title = cells[0];
  return createElement("table", "", createElement("thead", "", createRow("th", headers)), body);
}

export function replaceContent(id, ...children) {
  const element = document.getElementById(id);
  const selection = getSelection();
  // A refresh would clear the text that the viewer is copying.
  if (selection.isCollapsed || !element.contains(selection.anchorNode)) element.replaceChildren(...children);
}

function formatQuantity(value, units) {
  if (value == null) return MISSING;
  const [unit, factor] = units.findLast(([, factor]) => value >= factor) ?? units[0];
  return `${Number((value / factor).toFixed(value < 100 * factor ? 1 : 0))} ${unit}`;
}

const listDecimalUnits = (unit) => ["", "k", "M", "G", "T", "P"].map((prefix, power) => [prefix + unit, 1000 ** power]);

export const formatSize = (byteCount) => formatQuantity(byteCount, listDecimalUnits("B"));
export const formatRate = (bytesPerSecond) => formatQuantity(bytesPerSecond && 8 * bytesPerSecond, listDecimalUnits("bit/s"));
export const formatDuration = (seconds) => formatQuantity(seconds, [["s", 1], ["min", 60], ["h", 3600], ["d", 86400]]);
export const formatAge = (time, now) => (time == null ? "never" : `${formatDuration(Math.max(0, Math.round(now - time)))} ago`);
export const formatNumber = (count) => count?.toLocaleString("en") ?? MISSING;
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
