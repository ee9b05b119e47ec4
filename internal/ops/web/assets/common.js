"use strict";
// Every string reaches the page as a text node or an attribute value, never as markup.
const colors = { blue: "var(--blue)", purple: "var(--purple)", green: "var(--up)", orange: "var(--degraded)", red: "var(--down)", gray: "var(--muted)", grid: "var(--line)" };
const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
const createElement = (tag, attributes = {}, ...children) => fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes = {}, ...children) => fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function createTable(columns, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell ?? "–")));
  return createElement("table", {}, createRow("th", columns), ...rows.map((row) => createRow("td", row)));
}

function createLegend(series) {
  return createElement("div", { class: "legend muted" }, ...series.map(({ name, color, symbol = "●" }) => {
    const marker = createElement("b", {}, `${symbol} `);
    marker.style.color = color;
    return createElement("span", {}, marker, name);
  }));
}

// listTicks returns about 8 round values from 0 to end.
function listTicks(end) {
  const magnitude = 10 ** Math.floor(Math.log10(end / 8));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= end / 8);
  return Array.from({ length: Math.floor(end / step) + 1 }, (_, index) => Number((index * step).toPrecision(6)));
}

// createLatencyPlot draws series of [seconds, milliseconds, optional label] points on a logarithmic axis, with a line per limit.
function createLatencyPlot({ series, limits, endSeconds, formatSeconds = (seconds) => `${seconds} s` }) {
  const [width, height, left, right, top, bottom] = [590, 220, 62, 24, 10, 22];
  const highest = series.flatMap(({ points }) => points).reduce((result, [, value]) => Math.max(result, value), 2000);
  const getX = (seconds) => left + (seconds / endSeconds) * (width - left - right);
  const getY = (value) => height - bottom - (Math.log10(Math.max(value, 1)) / Math.log10(highest)) * (height - top - bottom);
  const plot = createShape("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": series.map(({ name }) => name).join(", ") });
  const addLine = (value, attributes) => plot.append(createShape("line", { x1: left, x2: width - right, y1: getY(value), y2: getY(value), ...attributes }));
  for (let value = 1; value <= highest; value *= 10) {
    addLine(value, { stroke: colors.grid });
    plot.append(createShape("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, `${value} ms`));
  }
  for (const seconds of listTicks(endSeconds)) {
    plot.append(createShape("text", { x: getX(seconds), y: height - 5, "text-anchor": "middle" }, formatSeconds(seconds)));
  }
  for (const limit of limits) {
    addLine(limit, { stroke: colors.red, "stroke-dasharray": "5 4" });
    plot.append(createShape("text", { x: width - right, y: getY(limit) - 4, "text-anchor": "end" }, `limit ${limit} ms`));
  }
  // Later series are smaller, so that equal values stay visible.
  for (const [index, { name, color, points }] of series.entries()) {
    for (const [seconds, value, label] of points) {
      plot.append(createShape("circle", { cx: getX(seconds), cy: getY(value), r: 1.5 + series.length - index, fill: color }, createShape("title", {}, `${label ? `${label} ` : ""}${name}: ${value} ms`)));
    }
  }
  // Each label is above its highest point, unless it would overlap the one before.
  let labeledX = -Infinity;
  const labeled = Map.groupBy(series.flatMap(({ points }) => points).filter(([, , label]) => label).sort(([first], [second]) => first - second), ([, , label]) => label);
  for (const [label, points] of labeled) {
    const x = getX(points[0][0]);
    if (x - labeledX < 7 * label.length) continue;
    labeledX = x;
    plot.append(createShape("text", { x, y: Math.max(getY(Math.max(...points.map(([, value]) => value))) - 7, 9), "text-anchor": "middle" }, label));
  }
  return createElement("div", {}, plot, createLegend(series));
}
