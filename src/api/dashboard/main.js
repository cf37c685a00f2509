// The panels of the cluster and of the selected collection, and the query console.

import { addMetricsReading } from "./latency.js";
import {
  createElement,
  fetchJson,
  fetchText,
  formatCount,
  getElement,
  renderTable,
  reportErrors,
} from "./page.js";

const POLL_INTERVAL_MS = 1000;
const POLL_OPTIONS = { timeoutMs: 5000 };
const FINGERPRINT_PREFIX_LENGTH = 12;

const selector = getElement("collection");
// Describing a collection involves every worker, so it is repeated only if this changes.
let describedHealth = "";

const getCollectionPath = () => `v1/collections/${selector.value}`;

const createStatus = (text, isGood) =>
  createElement("span", text, { className: isGood ? "good" : "error" });

const createFingerprint = (fingerprint) =>
  createElement("code", fingerprint.slice(0, FINGERPRINT_PREFIX_LENGTH), { title: fingerprint });

function renderNodes(cluster) {
  const liveCount = cluster.nodes.filter((node) => node.live).length;
  getElement("summary").textContent =
    `node ${cluster.node_id} · ${liveCount} of ${cluster.nodes.length} nodes live · ` +
    `controller ${cluster.controller_node_id || "not elected"}`;
  const nodes = cluster.nodes.toSorted(
    (a, b) => a.live - b.live || a.node_id.localeCompare(b.node_id, "en", { numeric: true }),
  );
  renderTable("nodes", nodes, {
    Node: (node) => createElement("a", node.node_id, { href: node.endpoint }),
    State: (node) =>
      createStatus(node.live ? node.state : "down", node.live && node.state === "active"),
    Address: (node) => node.endpoint.replace(/.*\//, ""),
    Roles: (node) => node.roles.join(", "),
  });
}

function createHealthStatus(collection) {
  const problem = [
    [collection.unavailable_segment_ids.length, "unavailable"],
    [collection.under_replicated_segment_count, "under-replicated"],
  ].find(([count]) => count > 0);
  if (problem) return createStatus(`${formatCount(problem[0])} ${problem[1]}`, false);
  return createStatus(collection.waiting_reason || "healthy", collection.ready);
}

const formatRecall = ({ mean_recall, sample_count }) =>
  sample_count === 0 ? "–" : `${mean_recall.toFixed(3)} (${formatCount(sample_count)})`;

function renderCollections(collections) {
  renderTable("collections", collections, {
    Collection: (collection) => collection.name,
    Segments: (collection) => collection.segment_count,
    Fingerprints: (collection) => collection.fingerprint_count,
    "Tail rows": (collection) => collection.tail_row_count,
    "Recall (samples)": (collection) => formatRecall(collection.measured_recall),
    "Log nodes": (collection) => collection.log_node_ids.join(", "),
    State: createHealthStatus,
  });
  const names = collections.map(({ name }) => name);
  if (names.join() !== Array.from(selector.options, ({ value }) => value).join()) {
    const selectedName = selector.value;
    selector.replaceChildren(
      ...names.map((name) => new Option(name, name, false, name === selectedName)),
    );
  }
  const selected = collections.find(({ name }) => name === selector.value);
  const health = JSON.stringify({ ...selected, tail_row_count: 0, measured_recall: null });
  if (health !== describedHealth) describeCollection();
  describedHealth = health;
}

function renderSegments(segments) {
  const groups = [...Map.groupBy(segments, (segment) => segment.fingerprint)];
  renderTable("fingerprints", groups, {
    Fingerprint: ([fingerprint]) => createFingerprint(fingerprint),
    Segments: ([, members]) => members.length,
    Rows: ([, members]) => members.reduce((sum, segment) => sum + segment.row_count, 0),
  });
  renderTable("segments", segments, {
    Segment: (segment) => segment.segment_id,
    Rows: (segment) => segment.row_count,
    Lists: (segment) => `${segment.list_begin}–${segment.list_end - 1}`,
    Fingerprint: (segment) => createFingerprint(segment.fingerprint),
    Holders: (segment) => segment.node_ids.join(", "),
  });
}

function describeCollection() {
  const name = selector.value;
  getElement("settings").textContent = "";
  getElement("schema").textContent = "";
  renderSegments([]);
  return reportErrors("collection-error", async () => {
    if (name === "") return;
    const collection = await fetchJson(getCollectionPath());
    if (name !== selector.value) return;
    getElement("settings").textContent =
      `${formatCount(collection.row_count)} rows · dimension ${collection.dimension} · ` +
      `${collection.metric} · ${collection.replication_factor} copies · ` +
      `target recall ${collection.target_recall} · ` +
      `default nprobe ${collection.default_nprobe ?? "not calibrated"}`;
    const types = Object.entries(collection.attributes).map(([field, type]) => `${field}: ${type}`);
    getElement("schema").textContent = `Attributes: ${types.join(" · ") || "none"}`;
    renderSegments(collection.segments);
  });
}

function listJobs() {
  const name = selector.value;
  return reportErrors("jobs-error", async (isLatest) => {
    let jobs = [];
    try {
      if (name !== "") ({ jobs } = await fetchJson(`v1/jobs?collection=${name}`, POLL_OPTIONS));
    } finally {
      if (isLatest()) {
        renderTable("jobs", jobs.toReversed(), {
          Job: (job) => createElement("code", job.job_id),
          Kind: (job) => job.kind,
          State: (job) => createStatus(job.state, job.state !== "failed"),
          Detail: (job) => job.error?.message ?? job.progress ?? "",
        });
      }
    }
  });
}

// A collection without a leader delays this poll, which must not delay that of the node.
async function pollJobs() {
  await listJobs();
  setTimeout(pollJobs, POLL_INTERVAL_MS);
}

// Parses JSON so that JSON.stringify reproduces the integers above 2^53.
const parseExactly = (text) =>
  JSON.parse(text, (_, value, { source }) =>
    Number.isInteger(value) && !Number.isSafeInteger(value) ? JSON.rawJSON(source) : value,
  );

async function buildSearchRequest() {
  const text = getElement("request").value;
  const rowId = getElement("row-id").value.trim();
  if (rowId === "") return text;
  const body = JSON.stringify({ ids: [rowId] });
  const { rows } = await fetchJson(`${getCollectionPath()}/get`, { body });
  if (rows.length === 0) throw new Error(`collection ${selector.value} has no row ${rowId}`);
  return JSON.stringify({ ...parseExactly(text), vector: rows[0].vector });
}

async function runSearch(isLatest) {
  getElement("search-stats").textContent = "";
  renderTable("hits", [], {});
  if (selector.value === "") throw new Error("the cluster has no collection");
  const path = getCollectionPath();
  const body = await buildSearchRequest();
  const result = parseExactly(await fetchText(`${path}/search`, { body }));
  if (!isLatest()) return;
  const { stats } = result;
  getElement("search-stats").textContent =
    `top ${result.hits.length} in ${stats.server_time_ms.toFixed(1)} ms · ` +
    `${result.routing} routing · nprobe ${stats.nprobe} · ${stats.worker_count} workers · ` +
    `${formatCount(stats.scanned_row_count)} rows scanned` +
    (result.partial ? ` · partial: ${result.missing_segment_ids.length} segments missing` : "");
  renderTable("hits", result.hits, {
    ID: (hit) => hit.id,
    Distance: (hit) => JSON.stringify(hit.distance),
    Attributes: (hit) => JSON.stringify(hit.attributes) ?? "",
  });
}

async function pollNode() {
  // A key that is limited to some collections cannot read the metrics.
  await reportErrors("metrics-error", async () => {
    addMetricsReading(await fetchText("metrics", POLL_OPTIONS));
  });
  await reportErrors("cluster-error", async () => {
    const cluster = await fetchJson("v1/cluster", POLL_OPTIONS);
    renderNodes(cluster);
    renderCollections(cluster.collections);
  });
  setTimeout(pollNode, POLL_INTERVAL_MS);
}

selector.addEventListener("change", describeCollection);
selector.addEventListener("change", listJobs);
getElement("reload").addEventListener("click", describeCollection);
getElement("console").addEventListener("submit", (event) => {
  event.preventDefault();
  reportErrors("search-error", runSearch);
});
pollNode();
pollJobs();
