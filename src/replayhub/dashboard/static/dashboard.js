// Polls the documents and renders them. Figures that could not be refreshed are dimmed, and never look healthy.

import { renderChart } from "./chart.js";
import {
  MISSING, createElement, createTable, formatAge, formatCount, formatDuration, formatNumber, formatRate, formatSize,
  replaceContent,
} from "./elements.js";

const WARNING_LAG_SECONDS = 30;
const MAX_LABELLED_SITE_COUNT = 12;
const LEVEL_RANKS = { bad: 0, warning: 1, neutral: 2, good: 3 };
const STATE_LEVELS = { ready: "good", suspended: "neutral", drained: "neutral", unused: "neutral", unreachable: "bad", silent: "bad" };
const SOURCES = {
  status: { render: renderStatus, showError: showStatusError, intervalSeconds: 2, timeoutSeconds: 30 },
  traffic: { render: renderTraffic, intervalSeconds: 5, timeoutSeconds: 30 },
  usage: { render: renderUsage, intervalSeconds: 10, timeoutSeconds: 600 },
  changes: { render: renderChanges, intervalSeconds: 5, timeoutSeconds: 600 },
};

const documents = {};
const getElement = (id) => document.getElementById(id);
const compareNames = (first, second) => first.name.localeCompare(second.name, "en", { numeric: true });
const matchesFilter = (name) => name.toLowerCase().includes(getElement("filter").value.trim().toLowerCase());
const sumField = (items, field) => items.reduce((total, item) => total + (item[field] ?? 0), 0);
const getStateLevel = (node) => STATE_LEVELS[node.state] ?? "warning";
const getSiteLag = (site) => Math.max(site.download_lag_seconds ?? 0, site.outbox_lag_seconds ?? 0);
const createBadge = (node) => createElement("span", `badge ${getStateLevel(node)}`, node.state);
const createFigure = (text, level) => createElement("span", `figure ${level}`, text);
const createNote = (text) => createElement("div", "note", text);
const describeOmission = (hubNames) => (hubNames.length ? `, perhaps incomplete for ${hubNames.join(", ")}` : "");

function getLagLevel(seconds, status) {
  return seconds > status.max_lag_seconds ? "bad" : seconds > WARNING_LAG_SECONDS ? "warning" : "good";
}

function getSiteLevel(site, status) {
  const levels = [getStateLevel(site), getLagLevel(getSiteLag(site), status), site.is_link_too_slow ? "warning" : "good"];
  return levels.sort((first, second) => LEVEL_RANKS[first] - LEVEL_RANKS[second])[0];
}

function showHealth(text, level) {
  Object.assign(getElement("health"), { textContent: text, className: `badge ${level}` });
  document.title = `${text} · replayhub`;
}

function showStatusError(message) {
  showHealth("No current data", "bad");
  Object.assign(getElement("error"), { textContent: message, hidden: false });
}

function renderStatus(status) {
  const problemCount = status.problems.length;
  const silentCount = status.sites.filter((site) => site.state === "silent").length;
  if (problemCount) showHealth(formatCount(problemCount, "problem"), "bad");
  else if (silentCount) showHealth(formatCount(silentCount, "silent site"), "warning");
  else showHealth("Healthy", "good");
  getElement("error").hidden = true;
  getElement("updated").textContent = `Updated ${new Date(1000 * status.time).toLocaleTimeString()}`;
  getElement("problem-section").hidden = !problemCount;
  replaceContent("problems", ...status.problems.map((problem) => createElement("li", "", problem)));
  renderSummary(status);
  renderLagGrid(status);
  replaceContent("hubs", ...status.hubs.toSorted(compareNames).map(createHubCard));
  renderRelays(status);
  renderSites(status);
  renderAgents(status);
}

function renderSummary(status) {
  const createTile = (label, figure, level, note) =>
    createElement("div", "tile", createNote(label), createFigure(figure, level), createNote(note));
  const createNodeTile = (label, nodes) => {
    const others = nodes.filter((node) => node.state !== "ready");
    const level = ["bad", "warning"].find((item) => others.some((node) => getStateLevel(node) === item)) ?? "good";
    const note = others.length === 1 ? `${others[0].name} is ${others[0].state}` : `${others.length} are not`;
    return createTile(label, `${nodes.length - others.length} of ${nodes.length}`, level, others.length ? note : "All are ready");
  };
  const createLagTile = (label, field) => {
    const worst = status.sites.toSorted((first, second) => (second[field] ?? -1) - (first[field] ?? -1))[0];
    const seconds = worst?.[field];
    return createTile(label, formatDuration(seconds), getLagLevel(seconds, status), seconds ? worst.name : "None reported");
  };
  const [singleCount, lostCount] = ["single_copy_count", "lost_count"].map((field) => sumField(status.hubs, field));
  let copies = ["2 of each", "good", "All are reachable"];
  if (lostCount) copies = ["Lost segments", "bad", "See the problems"];
  else if (singleCount) copies = [formatNumber(singleCount), "bad", "lack a reachable second copy"];
  else if (status.is_counting_copies) copies = ["Unknown", "warning", "Hubs have yet to count them"];
  const sizes = `${formatSize(status.stored_bytes)} stored of ${formatSize(status.decoded_bytes)}`;
  replaceContent(
    "summary",
    createNodeTile("Hubs ready", status.hubs),
    createNodeTile("Sites ready", status.sites),
    createLagTile("Worst download lag", "download_lag_seconds"),
    createLagTile("Worst outbox lag", "outbox_lag_seconds"),
    createTile(singleCount && !lostCount ? "Single copies" : "Copies", ...copies),
    createTile("Segments", formatNumber(status.segment_count), "good", sizes),
  );
}

function renderLagGrid(status) {
  const isLabelled = status.sites.length <= MAX_LABELLED_SITE_COUNT;
  const createCell = (site) => {
    const detail = site.state === "ready" ? formatDuration(getSiteLag(site)) : site.state;
    const labels = isLabelled ? [createElement("span", "", site.name), createElement("strong", "", detail)] : [];
    const cell = createElement("button", getSiteLevel(site, status), ...labels);
    cell.title = cell.ariaLabel = `${site.name}: ${detail}`;
    cell.addEventListener("click", () => {
      getElement("filter").value = getElement("filter").value === site.name ? "" : site.name;
      renderDocuments();
      getElement("sites").scrollIntoView({ block: "nearest" });
    });
    return cell;
  };
  const levels = status.sites.map((site) => getSiteLevel(site, status));
  const createKey = ([level, label]) =>
    createElement("span", `key ${level}`, `${levels.filter((item) => item === level).length} ${label} `);
  replaceContent("lag-note", ...Object.entries({ good: "current", warning: "slow", bad: "behind or silent" }).map(createKey));
  getElement("lag-grid").classList.toggle("labelled", isLabelled);
  replaceContent("lag-grid", ...status.sites.toSorted(compareNames).map(createCell));
}

function createCard(node, tooltip) {
  const title = createElement("div", "", createElement("strong", "", node.name), createBadge(node));
  return Object.assign(createElement("div", `card ${getStateLevel(node)}`, title), { title: tooltip ?? node.name });
}

function renderRelays(status) {
  const createRelayCard = (relay) => {
    const card = createCard(relay, relay.address);
    const facts = `${formatSize(relay.sent_bytes)} sent · reached by ${relay.reaching_site_count} of ${formatCount(relay.site_count, "site")}`;
    card.append(createNote(relay.address ? facts : "The operator has given it no relay_address."));
    return card;
  };
  const relays = status.relays.toSorted((first, second) => LEVEL_RANKS[getStateLevel(first)] - LEVEL_RANKS[getStateLevel(second)] || compareNames(first, second));
  const percentage = Math.round((100 * status.relayed_bytes) / status.downloaded_bytes || 0);
  getElement("relay-section").hidden = !relays.length;
  getElement("relay-note").textContent = `carried ${percentage}% of what the sites have downloaded since they started`;
  replaceContent("relays", ...relays.map(createRelayCard));
}

function createHubCard(hub) {
  const card = createCard(hub, hub.error);
  if (hub.state === "unreachable") {
    card.append(createNote(hub.error));
    return card;
  }
  const usedFraction = Math.min(1, hub.replica_bytes / hub.capacity_bytes || 0);
  const fill = createElement("div", usedFraction > 0.9 ? "warning" : "downloaded");
  fill.style.width = `${100 * usedFraction}%`;
  const facts = [
    `${formatSize(hub.replica_bytes)} of ${formatSize(hub.capacity_bytes)}`,
    hub.single_copy_count && `${formatNumber(hub.single_copy_count)} single`,
    hub.lost_count && `${formatNumber(hub.lost_count)} lost`,
    hub.sync_lag_count && `lacks ${formatCount(hub.sync_lag_count, "record")}`,
  ];
  card.append(createElement("div", "bar", fill), createNote(facts.filter(Boolean).join(" · ")));
  return card;
}

function renderSites(status) {
  const getRank = (site) => LEVEL_RANKS[getSiteLevel(site, status)];
  // Healthy sites are in the order of their names, so that the rows stay still.
  const getSortLag = (site) => (getSiteLevel(site, status) === "good" ? 0 : getSiteLag(site));
  const sites = status.sites
    .filter((site) => matchesFilter(site.name))
    .sort((first, second) => getRank(first) - getRank(second) || getSortLag(second) - getSortLag(first) || compareNames(first, second));
  const createLag = (seconds) => createFigure(formatDuration(seconds), getLagLevel(seconds, status));
  const rows = sites.map((site) => [
    site.name,
    createBadge(site),
    createLag(site.download_lag_seconds),
    formatSize(site.backlog_bytes),
    createLag(site.outbox_lag_seconds),
    formatNumber(site.outbox_count),
    createFigure(formatRate(site.link_bytes_per_second), site.is_link_too_slow ? "bad" : "good"),
    formatRate(site.feed_bytes_per_second),
    site.report_time ? formatAge(site.report_time, status.time) : MISSING,
  ]);
  const headers = ["Site", "State", "Download lag", "Backlog", "Outbox lag", "Unsaved", "Link", "Needs", "Reported"];
  replaceContent("sites", createTable(headers, rows, "No sites."));
}

function renderAgents(status) {
  const agents = status.agents
    .filter((agent) => matchesFilter(agent.name))
    .sort((first, second) => second.lag_seconds - first.lag_seconds || compareNames(first, second));
  const rows = agents.map((agent) => [
    agent.name, formatDuration(agent.lag_seconds), formatNumber(agent.backlog_count), formatAge(agent.last_pull_time, status.time),
  ]);
  replaceContent("agents", createTable(["Agent", "Lag", "Backlog", "Last pull"], rows, "No agents."));
  const rejections = status.rejections
    .filter((item) => matchesFilter(item.name))
    .map((item) => [item.name, createElement("code", "", item.segment_id), item.reason]);
  getElement("rejection-section").hidden = !rejections.length;
  replaceContent("rejections", createTable(["Agent", "Segment", "Reason"], rejections, ""));
}

function renderTraffic(traffic) {
  getElement("traffic-note").textContent = `of all hubs${describeOmission(traffic.unreachable_hubs)}`;
  renderChart(traffic);
}

function renderUsage(usage) {
  const key = getElement("usage-key").value;
  const sizeFields = ["decoded_bytes", "stored_bytes", "uploaded_bytes", "downloaded_bytes", "replicated_bytes"];
  const createRow = (name, row) => [name, formatNumber(row.segment_count), ...sizeFields.map((field) => formatSize(row[field]))];
  const rows = usage[key]
    .filter((row) => matchesFilter(row[key]))
    .sort((first, second) => second.downloaded_bytes - first.downloaded_bytes)
    .map((row) => createRow(row[key], row));
  const headers = [key === "site" ? "Site" : "Task", "Segments", "Decoded", "Stored", "Uploaded", "Downloaded", "Between hubs"];
  getElement("usage-note").textContent = `last 24 hours${describeOmission(usage.unreachable_hubs)}`;
  replaceContent("usage", createTable(headers, [createRow(`All ${key}s`, usage.total), ...rows], ""));
}

function renderChanges(changes) {
  const createItem = (event) => {
    const tasks = event.tasks.length ? ` of ${event.tasks.join(", ")}` : "";
    const item = createElement(
      "li", "", createElement("strong", "", event.action), ` ${event.subject}${tasks}`,
      createElement("div", "note", `${new Date(1000 * event.time).toLocaleString()} · ${event.actor} · `, createElement("bdi", "", event.reason)),
    );
    item.title = event.segment_ids[0] ?? "";
    return item;
  };
  getElement("changes-note").textContent = changes.events.length ? "newest first" : "none yet";
  replaceContent("changes", ...changes.events.map(createItem));
}

function renderDocument(name) {
  const { latest, error } = documents[name];
  for (const section of document.querySelectorAll(`[data-document=${name}]`)) {
    section.classList.toggle("stale", Boolean(error));
    if (latest === null) section.hidden = true; // An agent's kit cannot read this document.
  }
  if (latest) SOURCES[name].render(latest);
  if (error) (SOURCES[name].showError ?? ((message) => replaceContent(`${name}-note`, message)))(error);
}

function renderDocuments() {
  Object.keys(documents).forEach(renderDocument);
}

async function pollDocument(name) {
  const { intervalSeconds, timeoutSeconds } = SOURCES[name];
  if (document.hidden && documents[name]) {
    // The status of a large network is megabytes, which a background tab need not fetch.
    documents[name].error = "Refreshing, after a pause while this tab was in the background.";
    renderDocument(name);
    await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
  const content = await fetch(`${name}.json`, { signal: AbortSignal.timeout(1000 * timeoutSeconds) })
    .then((response) => response.json())
    .catch(() => ({ error: "The command 'replayhub dashboard' does not answer." }));
  if (content !== null) setTimeout(() => pollDocument(name), 1000 * intervalSeconds);
  documents[name] = content?.error ? { latest: documents[name]?.latest, error: content.error } : { latest: content };
  renderDocument(name);
}

getElement("filter").addEventListener("input", renderDocuments);
getElement("usage-key").addEventListener("change", renderDocuments);
addEventListener("resize", renderDocuments);
Object.keys(SOURCES).forEach(pollDocument);
