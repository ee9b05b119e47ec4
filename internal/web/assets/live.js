const refreshMillis = 1000;
const windowSeconds = 60;
const cells = new Map();
const histories = { address: [], withdrawal: [] };
let overview, selectedName;

async function fetchJSON(path, body) {
  const response = await fetch(path, body && { method: "POST", body: JSON.stringify(body) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

// buildSites creates the cells. A refresh changes only the attributes of those whose state has changed.
function buildSites(elements) {
  cells.clear();
  const sites = getElement("sites");
  sites.style.setProperty("--cell-size", elements.length > 600 ? "9px" : "22px");
  sites.replaceChildren();
  for (const site of [...new Set(elements.map((element) => element.site))].sort((left, right) => left - right)) {
    const block = createElement("div", {}, createElement("h3", {}, `Site ${site}`));
    for (const [kind, label] of [["reflector", "reflectors"], ["switch", "switches"], ["rack", "racks"]]) {
      const row = createElement("div", { class: "cells" });
      for (const { name } of elements.filter((element) => element.site === site && element.kind === kind)) {
        const cell = createElement("button", { class: "cell", "data-name": name });
        cell.onclick = () => selectElement(name);
        cells.set(name, cell);
        row.append(cell);
      }
      block.append(createElement("div", { class: "muted" }, `${label}: ${row.childElementCount}`), row);
    }
    sites.append(block);
  }
}

function selectElement(name) {
  cells.get(selectedName)?.removeAttribute("aria-pressed");
  cells.get((selectedName = name)).setAttribute("aria-pressed", "true");
  showSelection();
  showActions();
}

const findSelection = () => overview.elements.find(({ name }) => name === selectedName);

function showSelection() {
  const element = findSelection();
  if (element) getElement("selection").textContent = `${element.name}: ${element.detail}`;
}

function showActions() {
  if (!overview.can_inject) return;
  const createButton = (label, path, body) => {
    const button = createElement("button", { "data-action": label }, label);
    button.onclick = () => fetchJSON(path, body).then(() => getElement("actions").lastChild.replaceChildren(), (error) => getElement("actions").lastChild.replaceChildren(error.message));
    return button;
  };
  const element = findSelection();
  const actions = { reflector: ["kill", "pause", "partition"], switch: ["kill", "pause", "partition", "link_down", "drain"], rack: ["link_down", "link_blackhole"] }[element?.kind] ?? [];
  getElement("actions").replaceChildren(
    ...actions.map((action) => createButton(action, "api/faults", { action, kind: element.kind, index: element.index })),
    createButton("undo all faults", "api/faults/undo", {}), createElement("div", { class: "violated" }));
}

// getQuantile returns the upper bound of the bucket that holds the quantile.
function getQuantile(counts, share) {
  let remaining = share * counts.reduce((sum, count) => sum + count, 0);
  const index = counts.findIndex((count) => (remaining -= count) <= 0);
  return overview.bounds_ms[index] ?? 2 * overview.bounds_ms.at(-1);
}

function showLatency(name, limit) {
  const [history, counts, now] = [histories[name], overview[`${name}_latency`].counts, performance.now() / 1000];
  const added = counts.map((count, index) => count - (history.previous?.[index] ?? count));
  history.previous = counts;
  if (added.some((count) => count > 0) && added.every((count) => count >= 0)) history.push({ at: now, median: getQuantile(added, 0.5), max: getQuantile(added, 1) });
  while (history.length > 0 && history[0].at < now - windowSeconds) history.shift();
  const listPoints = (key) => history.map((sample) => [windowSeconds + sample.at - now, sample[key]]);
  getElement(name).replaceChildren(createLatencyPlot({
    endSeconds: windowSeconds, limits: [limit], formatSeconds: (seconds) => (seconds === windowSeconds ? "now" : `${seconds - windowSeconds} s`),
    series: [{ name: "maximum", color: colors.purple, points: listPoints("max") }, { name: `median (bucket bounds, ${overview.sampled_switches} switches)`, color: colors.blue, points: listPoints("median") }],
  }));
}

function showOverview() {
  if (overview.elements.length !== cells.size) {
    buildSites(overview.elements);
    showActions();
  }
  const counts = { up: 0, degraded: 0, down: 0 };
  for (const { name, state, detail } of overview.elements) {
    const [cell, title] = [cells.get(name), `${name}: ${detail}`];
    if (cell.title !== title || cell.dataset.state !== state) [cell.title, cell.dataset.state] = [title, state];
    counts[state]++;
  }
  getElement("summary").textContent = `${overview.addresses} addresses; nodes and racks: ${counts.up} up, ${counts.degraded} degraded, ${counts.down} down`;
  getElement("faults").textContent = (overview.faults ?? []).map(({ id, description }) => `fault ${id}: ${description}`).join("\n");
  showSelection();
  showLatency("address", 1000);
  showLatency("withdrawal", 500);
}

async function refreshOverview() {
  try {
    overview = await fetchJSON("api/overview");
    showOverview();
    getElement("error").textContent = overview.error ?? "";
  } catch (error) {
    getElement("error").textContent = `Not current: ${error.message}`;
  }
  setTimeout(refreshOverview, refreshMillis);
}

getElement("search").onsubmit = async (event) => {
  event.preventDefault();
  const describeRecord = (record) => `${record.withdrawn_at ? "withdrawn from" : "in"} rack ${record.rack}`;
  try {
    const locations = await fetchJSON(`api/locate?address=${encodeURIComponent(getElement("query").value)}`);
    getElement("location").textContent = locations.flatMap((location) => [
      `${location.mac} (IP ${location.ip}, VNI ${location.vni}) is ${describeRecord(location)}`,
      `switches: ${(location.members ?? []).map((member) => `${member.switch} ${member.reachable ? member.state : "unreachable"}`).join(", ")}`,
      ...(location.changes ?? []).slice(0, 3).map((change) => `${new Date(change.applied_at / 1e6).toISOString()} ${describeRecord(change)}`),
      `${location.asked - location.disagreements.length} of ${location.asked} nodes asked agree`,
      ...location.disagreements.map(({ node, result, error }) => error ?? `${node} disagrees: ${result ? describeRecord(result) : "no record"}`),
    ]).join("\n");
  } catch (error) {
    getElement("location").textContent = error.message;
  }
};
getElement("legend").append(createLegend([{ name: "up", color: colors.green }, { name: "degraded", color: colors.orange }, { name: "down", color: colors.red }]));
refreshOverview();
