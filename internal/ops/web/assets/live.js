const refreshMillis = 1000;
const searchRefreshMillis = 2000;
// staleMillis exceeds refreshMillis, plus the server's timeout for a node, plus the time for which it shares an answer.
const staleMillis = 6000;
const requestTimeoutMillis = 10000;
const windowSeconds = 60;
// maxListedNames is the number of names that a row of the unhealthy list shows until it is expanded.
const maxListedNames = 8;
const kindLabels = { reflector: "reflectors", switch: "switches", rack: "racks", rack_process: "rack processes", unknown: "never answered" };
const faultActions = { reflector: ["kill", "pause", "partition"], switch: ["kill", "pause", "partition", "link_down", "drain"], rack: ["link_down", "link_blackhole"] };
const cells = new Map();
const expandedGroups = new Set();
const histories = { address: [], withdrawal: [] };
// renderedKeys holds, per part of the page, the data that it was last built from.
const renderedKeys = new Map();
let overview, selectedName, refreshError, stopSearch;
let observedAt = Date.now();

async function fetchJSON(path, body) {
  const response = await fetch(path, { signal: AbortSignal.timeout(requestTimeoutMillis), ...(body && { method: "POST", body: JSON.stringify(body) }) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

// renderIfChanged keeps the children of element id, with their focus and text selection, while data stays the same.
function renderIfChanged(id, data, createChildren) {
  const key = JSON.stringify(data);
  if (renderedKeys.get(id) === key) return;
  renderedKeys.set(id, key);
  getElement(id).replaceChildren(...createChildren());
}

const abbreviateNames = (names) => (names.length > 4 ? `${names.slice(0, 3).join(", ")} and ${names.length - 3} others` : names.join(", "));

function createSites() {
  cells.clear();
  getElement("sites").style.setProperty("--cell-size", overview.elements.length > 600 ? "9px" : "22px");
  const sites = [...Map.groupBy(overview.elements, ({ site }) => site ?? Infinity)].sort(([left], [right]) => left - right);
  return sites.map(([site, elements]) => {
    const block = createElement("div", {}, createElement("h3", {}, site === Infinity ? "No site" : `Site ${site}`));
    for (const [kind, label] of Object.entries(kindLabels)) {
      const row = createElement("div", { class: "cells" });
      for (const { name } of elements.filter((element) => element.kind === kind)) {
        const cell = createElement("button", { class: "cell", "data-name": name, "aria-pressed": name === selectedName });
        cell.onclick = () => selectElement(name);
        cells.set(name, cell);
        row.append(cell);
      }
      if (row.childElementCount > 0) block.append(createElement("div", { class: "muted" }, `${label}: ${row.childElementCount}`), row);
    }
    return block;
  });
}

function showSites() {
  renderIfChanged("sites", overview.elements.map(({ name, kind, site }) => [name, kind, site]), createSites);
  for (const { name, state, problem } of overview.elements) {
    const [cell, title] = [cells.get(name), `${name}: ${problem ?? state}`];
    if (cell.title !== title || cell.dataset.state !== state) [cell.title, cell.dataset.state] = [title, state];
  }
}

function createLink(text, onClick) {
  return Object.assign(createElement("button", { class: "link" }, text), { onclick: onClick });
}

// showUnhealthy lists one row per problem: those that are down first, and nodes before racks.
function showUnhealthy() {
  const getRank = ({ state, kind }) => (state === "down" ? 0 : 10) + Object.keys(kindLabels).indexOf(kind);
  const unhealthy = overview.elements.filter(({ state }) => state !== "up").sort((left, right) => getRank(left) - getRank(right));
  const groups = [...Map.groupBy(unhealthy, ({ kind, problem }) => `${kind} ${problem}`)].map(([key, elements]) => (
    { key, state: elements[0].state, problem: elements[0].problem, names: elements.map(({ name }) => name), isExpanded: expandedGroups.has(key) }));
  renderIfChanged("unhealthy", groups, () => groups.length === 0 ? [createElement("span", { class: "muted" }, "Nothing.")] : groups.map(({ key, state, problem, names, isExpanded }) => {
    const links = names.slice(0, isExpanded ? names.length : maxListedNames).map((name) => createLink(name, () => selectElement(name)));
    if (links.length < names.length) links.push(createLink(`and ${names.length - links.length} more`, () => (expandedGroups.add(key), showUnhealthy())));
    return createElement("div", { class: "problem" }, createElement("b", { class: state }, state), createElement("div", {}, ...links.flatMap((link, index) => (index > 0 ? [", ", link] : [link])), `: ${problem}`));
  }));
}

function showNotices() {
  const { error, partitions, elements, routing } = overview;
  const notices = error ? [error] : [];
  if (partitions.length === 0 && elements.some(({ kind }) => kind === "reflector")) notices.push("No reflector is known to be serving.");
  if (routing.conflicts > 0) notices.push(`${routing.conflicts} VNIs are not routed, because their definitions conflict. Run 'evpn network list'.`);
  if (partitions.length > 1) {
    notices.push(`The reflectors form ${partitions.length} partitions.`, ...partitions.map(({ sites, reflectors, switches }, index) => (
      `Partition ${index + 1}: ${sites.length > 1 ? "sites" : "site"} ${sites.join(", ")}; ${abbreviateNames(reflectors)}; switches: ${switches}.`)));
  }
  renderIfChanged("notices", notices, () => notices.map((notice) => createElement("div", {}, notice)));
}

function selectElement(name) {
  cells.get(selectedName)?.setAttribute("aria-pressed", "false");
  cells.get((selectedName = name)).setAttribute("aria-pressed", "true");
  getElement("action-error").textContent = "";
  showSelection();
}

// createActionButton sends one request for a double click, whether or not the first has been answered by the second.
function createActionButton(label, path, body) {
  const button = createElement("button", { "data-action": label }, label);
  button.onclick = async (event) => {
    if (event.detail > 1) return;
    button.disabled = true;
    getElement("action-error").textContent = await fetchJSON(path, body).then(() => "", (error) => error.message);
    button.disabled = false;
  };
  return button;
}

function showSelection() {
  const element = overview.elements.find(({ name }) => name === selectedName);
  const { name, kind, index, state, problem, detail, router_id: routerID } = element ?? {};
  getElement("selection").textContent = element ? `${name}${routerID ? ` (${routerID})` : ""} is ${state}` : "Select a node or a rack";
  renderIfChanged("detail", [problem, detail], () => [problem, detail].filter(Boolean).map((text) => createElement("div", {}, text)));
  renderIfChanged("actions", [kind, index], () => !overview.can_inject ? [] : [
    ...(faultActions[kind] ?? []).map((action) => createActionButton(action, "api/faults", { action, kind, index })),
    createActionButton("undo all faults", "api/faults/undo", {})]);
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
  const counts = { up: 0, degraded: 0, down: 0 };
  for (const { state } of overview.elements) counts[state]++;
  const { networks, prefixes, external_routes: externalRoutes } = overview.routing;
  const routing = networks > 0 ? `${networks} networks, ${prefixes} prefixes, ${externalRoutes} external routes; ` : "";
  getElement("summary").textContent = `${routing}${overview.addresses} addresses; nodes and racks: ${counts.up} up, ${counts.degraded} degraded, ${counts.down} down`;
  getElement("faults").textContent = (overview.faults ?? []).map(({ id, description }) => `fault ${id}: ${description}`).join("\n");
  showSites();
  showNotices();
  showUnhealthy();
  showSelection();
  showLatency("address", 1000);
  showLatency("withdrawal", 500);
}

// showAge runs on its own timer, because a stalled server neither answers nor fails a request.
function showAge() {
  const ageMillis = Date.now() - observedAt;
  const [age, isStale] = [`${Math.floor(ageMillis / 1000)} s`, ageMillis > staleMillis || refreshError !== undefined];
  getElement("age").textContent = overview ? `as of ${age} ago` : "";
  getElement("stale").textContent = isStale ? `Not current: the last state from evpn web is ${age} old (${refreshError ?? "it does not answer"}).` : "";
  document.body.classList.toggle("stale", isStale);
}

async function refreshOverview() {
  try {
    const hadError = Boolean(refreshError ?? overview?.error);
    overview = await fetchJSON("api/overview");
    // An action fails while there is no lab or no server. That error ends with its cause.
    if (hadError && !overview.error) getElement("action-error").textContent = "";
    [observedAt, refreshError] = [Date.now() - overview.age_ms, undefined];
    showOverview();
  } catch (error) {
    refreshError = error.message;
  }
  showAge();
  setTimeout(refreshOverview, refreshMillis);
}

function describeLocation(location) {
  const describeRecord = (record) => `${record.withdrawn_at ? "withdrawn from" : "in"} rack ${record.rack}`;
  const findName = (routerID) => overview?.elements.find((element) => element.router_id === routerID)?.name ?? routerID;
  const silentNames = location.disagreements.filter(({ error }) => error).map(({ node }) => node);
  const describeOwner = (record) => (record.mac === location.mac ? "" : `the IP is at ${record.mac}, `);
  const disagreements = Map.groupBy(location.disagreements.filter(({ error }) => !error), ({ result }) => (result ? describeOwner(result) + describeRecord(result) : "no record"));
  return [
    `${location.mac} (IP ${location.ip}, VNI ${location.vni}) is ${describeRecord(location)}`,
    `switches: ${(location.members ?? []).map((member) => `${findName(member.switch)} ${member.reachable ? member.state : "unreachable"}`).join(", ")}`,
    ...(location.changes ?? []).slice(0, 3).map((change) => `${new Date(change.applied_at / 1e6).toISOString()} ${describeRecord(change)}`),
    `${location.asked - location.disagreements.length} of ${location.asked} nodes asked agree`,
    ...[...disagreements].map(([record, answers]) => `${abbreviateNames(answers.map(({ node }) => node))}: ${record}`),
    ...(silentNames.length > 0 ? [`no answer from ${abbreviateNames(silentNames)}`] : []),
  ];
}

// followAddress keeps the search result current until signal is aborted.
async function followAddress(address, signal) {
  while (!signal.aborted) {
    const text = await fetchJSON(`api/locate?address=${encodeURIComponent(address)}`).then((locations) => locations.flatMap(describeLocation).join("\n"), (error) => error.message);
    if (!signal.aborted) renderIfChanged("location", text, () => [text]);
    await new Promise((resolve) => setTimeout(resolve, searchRefreshMillis));
  }
}

getElement("search").onsubmit = (event) => {
  event.preventDefault();
  stopSearch?.abort();
  stopSearch = new AbortController();
  renderIfChanged("location", "", () => []);
  const address = getElement("query").value.trim();
  if (address) followAddress(address, stopSearch.signal);
};
getElement("legend").append(createElement("div", { class: "legend muted" }, ...["up", "degraded", "down"].map((state) => (
  createElement("span", {}, createElement("i", { class: "cell", "data-state": state }), ` ${state}`)))));
setInterval(showAge, refreshMillis);
refreshOverview();
