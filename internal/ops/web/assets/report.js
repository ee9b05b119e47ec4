const { report, promises, conclusion } = JSON.parse(getElement("data").textContent);
const moves = report.move_timeline ?? [];
const faults = report.faults.map((fault, index) => ({ ...fault, number: index + 1 }));
const examples = Object.entries(report.examples)
  .flatMap(([name, list]) => list.map((example) => ({ name, isViolation: name in report.violations, ...example })))
  .sort((left, right) => left.time_s - right.time_s);
const endSeconds = 1 + Math.ceil([...moves, ...(report.resources ?? []), ...report.faults, ...examples].reduce((end, entry) => Math.max(end, entry.undone_s ?? entry.time_s), 1));
const createVerdict = (verdict, text) => createElement("span", { class: verdict.toLowerCase() }, text);
const describeTargets = ({ targets }) => {
  const names = targets ?? [];
  return names.length > 2 ? `${names[0]} and ${names.length - 1} others` : names.join(", ");
};

function describeExample({ time_s: seconds, summary }) {
  const numbers = faults.filter((fault) => fault.time_s <= seconds && seconds <= (fault.undone_s ?? Infinity)).map(({ number }) => `#${number}`);
  return `at ${seconds} s${numbers.length > 0 ? `, during ${numbers.join(", ")}` : ""}: ${summary}`;
}

// createExampleMarker draws a violation as a solid line with a triangle, and a false detection as a dotted one with a ring.
function createExampleMarker(example, x, height) {
  const shapes = example.isViolation
    ? [createShape("line", { x1: x, x2: x, y1: 0, y2: height, stroke: colors.red, "stroke-width": 2 }), createShape("path", { d: `M${x - 6},0h12l-6,11z`, fill: colors.red })]
    : [createShape("line", { x1: x, x2: x, y1: 10, y2: height, stroke: colors.gray, "stroke-dasharray": "2 3" }), createShape("circle", { cx: x, cy: 6, r: 4, fill: "#fff", stroke: colors.gray })];
  return createShape("g", { "data-marker": example.isViolation ? "violation" : "false-detection" }, createShape("title", {}, `${example.name} ${describeExample(example)}`), ...shapes);
}

function createTimeline() {
  const [width, left, right, top, rowHeight] = [1200, 360, 20, 12, 20];
  const height = top + (faults.length + 1) * rowHeight + 4;
  const getX = (seconds) => left + (seconds / endSeconds) * (width - left - right);
  const plot = createShape("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Fault timeline" });
  for (const seconds of listTicks(endSeconds)) {
    plot.append(createShape("line", { x1: getX(seconds), x2: getX(seconds), y1: 0, y2: height - rowHeight, stroke: colors.grid }));
    plot.append(createShape("text", { x: getX(seconds), y: height - 5, "text-anchor": "middle" }, `${seconds} s`));
  }
  faults.forEach((fault, index) => {
    const label = `#${fault.number} ${fault.action} ${describeTargets(fault)}`;
    const barWidth = Math.max(3, getX(fault.undone_s ?? endSeconds) - getX(fault.time_s));
    plot.append(createShape("text", { x: 0, y: top + index * rowHeight + 14 }, label.slice(0, 56)));
    plot.append(createShape("rect", { x: getX(fault.time_s), y: top + index * rowHeight + 4, width: barWidth, height: 12, rx: 2, fill: colors.orange }, createShape("title", {}, label)));
  });
  // Violations come last, so that no false detection covers one.
  for (const example of examples.toSorted((first, second) => first.isViolation - second.isViolation)) {
    plot.append(createExampleMarker(example, getX(Math.max(example.time_s, 0)), height - rowHeight));
  }
  return plot;
}

// createResourcePlot draws one measure of one role on a linear axis from 0.
function createResourcePlot({ role, measure, growth_percent: growth }) {
  const [width, height, left, right, top, bottom] = [590, 130, 62, 24, 24, 22];
  const points = report.resources.map((sample) => [sample.time_s, sample[role][measure] ?? 0]);
  const highest = Math.max(1, ...points.map(([, value]) => value));
  const getX = (seconds) => left + (seconds / endSeconds) * (width - left - right);
  const getY = (value) => height - bottom - (value / highest) * (height - top - bottom);
  const title = `${role} ${measure}: ${growth}% from the third quarter to the last`;
  const plot = createShape("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title }, createShape("text", { x: left, y: 14 }, title));
  for (const value of [0, highest]) {
    plot.append(createShape("line", { x1: left, x2: width - right, y1: getY(value), y2: getY(value), stroke: colors.grid }));
    plot.append(createShape("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, Math.round(value)));
  }
  for (const seconds of listTicks(endSeconds)) {
    plot.append(createShape("text", { x: getX(seconds), y: height - 5, "text-anchor": "middle" }, `${seconds} s`));
  }
  plot.append(createShape("polyline", { points: points.map(([seconds, value]) => `${getX(seconds)},${getY(value)}`).join(" "), fill: "none", stroke: colors.blue }));
  return plot;
}

function listSeries(entries, definitions) {
  return definitions.map(([key, name, color]) => ({ name, color, points: entries.filter((entry) => key in entry).map((entry) => [entry.time_s, entry[key], entry.number && `#${entry.number}`]) }));
}

const { processes, packets } = report;
const worstVerdict = ["VIOLATED", "unknown", "excused", "kept"].find((expected) => promises.some(({ verdict }) => verdict === expected));
getElement("verdict").append(createVerdict(worstVerdict, conclusion));
getElement("summary").append(`${processes.switch} switches, ${processes.reflector} reflectors, ${report.addresses} addresses; startup ${report.startup_s.toFixed(1)} s`);
getElement("promises").append(createTable(["promise", "verdict", "violations"], promises.map(({ title, verdict, violations }) => {
  const counts = violations.filter((name) => report.violations[name] > 0).map((name) => `${name} ${report.violations[name]}`);
  return [title, createVerdict(verdict, verdict), counts.join(", ") || 0];
})), createElement("p", { class: "muted" },
  `Unicast delivered: ${packets.unicast_delivered} of ${packets.unicast_sent}. Broadcast copies: ${packets.broadcast_delivered} of ${packets.broadcast_expected}. ` +
  `False detections: ${report.false_detections}. Exempted samples: ${Object.entries(report.exempted).map((entry) => entry.join(" ")).join(", ") || "none"}.`));
getElement("figures").append(createTable(["", "count", "p50", "p99", "max", "excused"],
  Object.entries(report).filter(([, value]) => value?.count > 0 || value?.excused_count > 0).map(([key, figure]) => [
    key, figure.count, ...[figure.p50, figure.p99, figure.max].map((value) => value.toFixed(2)), figure.excused_count && `${figure.excused_count}, max ${figure.excused_max?.toFixed(2) ?? 0}`])));
getElement("timeline").append(faults.length > 0 ? "" : "No fault was injected.");
if (faults.length + examples.length > 0) {
  getElement("timeline").append(createTimeline());
  getElement("timeline-legend").append(createLegend([
    { name: "fault, until its undo", color: colors.orange, symbol: "▬" }, { name: "violation", color: colors.red, symbol: "▼" },
    { name: "false detection, which breaks no promise", color: colors.gray, symbol: "○" }]));
}
getElement("failover").append(createLatencyPlot({ endSeconds, limits: [500, 1000], series: listSeries(faults, [
  ["outage_ms", "unicast outage (500 ms)", colors.blue], ["withdrawal_ms", "withdrawal (500 ms)", colors.green], ["broadcast_gap_ms", "broadcast gap (1 s)", colors.purple]]) }));
getElement("moves").append(createLatencyPlot({ endSeconds, limits: [1000], series: listSeries(moves, [["max", "maximum of each second", colors.purple], ["p50", "median of each second", colors.blue]]) }));
for (const trend of report.resource_trends ?? []) {
  getElement("resources").hidden = false;
  getElement("resource-plots").append(createResourcePlot(trend));
}
const faultKeys = [...new Set(report.faults.flatMap((fault) => Object.keys(fault).filter((key) => typeof fault[key] === "number")))];
getElement("faults").append(createTable(["fault", "action", "targets", ...faultKeys], faults.map((fault) => [`#${fault.number}`, fault.action, describeTargets(fault), ...faultKeys.map((key) => fault[key]?.toFixed(/_m?s$/.test(key) ? 2 : 0))])));
for (const example of examples) {
  const section = getElement(example.isViolation ? "examples" : "false-detections");
  const summary = createElement("summary", {}, createElement("span", { class: example.isViolation ? "violated" : "" }, example.name), ` ${describeExample(example)}`);
  section.hidden = false;
  section.append(createElement("details", {}, summary, createElement("pre", {}, (example.timeline ?? []).join("\n"))));
}
