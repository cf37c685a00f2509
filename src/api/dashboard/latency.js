// The latency chart and table, computed from successive readings of /metrics.

import { formatCount, getElement, renderTable } from "./page.js";

const CHART_WINDOW_MS = 60_000;
const TABLE_WINDOW_MS = 10_000;
const PLOT = { left: 70, width: 530, bottom: 150, height: 140 }; // As in index.html.
const REQUEST_BUCKETS = "sivf_request_duration_seconds_bucket";
const STAGE_BUCKETS = "sivf_search_stage_duration_seconds_bucket";
const SEARCH_LABEL = 'operation="search"';

let readings = []; // {timeMs, samples}, oldest first.

// Returns the value of each series by its text, such as `name{label="value"}`.
function parseSamples(text) {
  const matches = text.matchAll(/^(sivf_.*) (\S+)$/gm);
  return new Map(Array.from(matches, ([, series, value]) => [series, Number(value)]));
}

// Returns [series, increase] between two readings, for the series that start with `prefix`.
function getIncreases(first, last, prefix) {
  return [...last.samples]
    .filter(([series]) => series.startsWith(prefix))
    .map(([series, value]) => [series, value - first.samples.get(series)]);
}

// Returns the cumulative buckets of the values recorded between two readings.
function getBuckets(first, last, name, label) {
  return getIncreases(first, last, `${name}{${label},`).map(([series, count]) => ({
    boundMs: 1000 * Number(series.match(/le="(.*)"/)[1].replace("Inf", "Infinity")),
    count,
  }));
}

// Interpolates within a bucket, as Prometheus does. Returns NaN without values.
function computeQuantileMs(buckets, fraction) {
  const rank = fraction * buckets.at(-1).count;
  if (rank === 0) return NaN;
  const index = buckets.findIndex(({ count }) => count >= rank);
  const lower = buckets[index - 1] ?? { boundMs: 0, count: 0 };
  const upper = buckets[index];
  if (upper.boundMs === Infinity) return lower.boundMs;
  const share = (rank - lower.count) / (upper.count - lower.count);
  return lower.boundMs + share * (upper.boundMs - lower.boundMs);
}

function renderChart() {
  const endMs = readings.at(-1).timeMs;
  const points = readings.slice(1).map((reading, index) => {
    const buckets = getBuckets(readings[index], reading, REQUEST_BUCKETS, SEARCH_LABEL);
    return {
      x: PLOT.left + PLOT.width * (1 - (endMs - reading.timeMs) / CHART_WINDOW_MS),
      p50: computeQuantileMs(buckets, 0.5),
      p99: computeQuantileMs(buckets, 0.99),
    };
  });
  const maximumMs = 2 ** Math.ceil(Math.log2(Math.max(1, ...points.map(({ p99 }) => p99 || 0))));
  getElement("chart-maximum").textContent = `${formatCount(maximumMs)} ms`;
  getElement("chart-middle").textContent = formatCount(maximumMs / 2);
  for (const quantile of ["p50", "p99"]) {
    // An interval without searches interrupts the line, and `h0` draws a single point.
    const commands = points.map((point, index) => {
      if (Number.isNaN(point[quantile])) return "";
      const command = Number.isFinite(points[index - 1]?.[quantile]) ? "L" : "M";
      return `${command}${point.x} ${PLOT.bottom - (PLOT.height * point[quantile]) / maximumMs}h0`;
    });
    getElement(`chart-${quantile}`).setAttribute("d", commands.join(""));
  }
}

function renderRates(first, last) {
  const formatRate = (prefix) => {
    const increase = getIncreases(first, last, prefix).reduce((sum, [, count]) => sum + count, 0);
    return formatCount(Math.round((10_000 * increase) / (last.timeMs - first.timeMs)) / 10);
  };
  getElement("rates").textContent =
    `per second: ${formatRate(`sivf_request_items_total{${SEARCH_LABEL}`)} queries, ` +
    `${formatRate(`sivf_request_errors_total{${SEARCH_LABEL}`)} errors, ` +
    `${formatRate("sivf_search_partial_queries_total")} partial, ` +
    `${formatRate('sivf_worker_requests_total{attempt="hedge"')} hedges`;
}

function renderLatencyTable(first, last) {
  const rows = [REQUEST_BUCKETS, STAGE_BUCKETS].flatMap((name) =>
    getIncreases(first, last, name.replace(/bucket$/, "count"))
      .filter(([, count]) => count > 0)
      .map(([series, count]) => {
        const [, label, value] = series.match(/{(\w+="(\w+)")}/);
        const title = name === STAGE_BUCKETS ? `search stage: ${value}` : value;
        return { title, count, buckets: getBuckets(first, last, name, label) };
      }),
  );
  const getQuantileMs = (row, fraction) =>
    Number(computeQuantileMs(row.buckets, fraction).toPrecision(2));
  renderTable("latencies", rows, {
    Operation: (row) => row.title,
    Count: (row) => row.count,
    "p50, ms": (row) => getQuantileMs(row, 0.5),
    "p99, ms": (row) => getQuantileMs(row, 0.99),
  });
}

export function addMetricsReading(text) {
  const last = { timeMs: performance.now(), samples: parseSamples(text) };
  const hasRestarted =
    readings.length > 0 &&
    getIncreases(readings.at(-1), last, "sivf_").some(
      ([series, increase]) => increase < 0 && /_(total|bucket)\b/.test(series),
    );
  readings = readings.filter(
    ({ timeMs }) => !hasRestarted && last.timeMs - timeMs <= CHART_WINDOW_MS,
  );
  const first = readings.find(({ timeMs }) => last.timeMs - timeMs <= TABLE_WINDOW_MS);
  readings.push(last);
  renderChart();
  if (first === undefined) return;
  renderRates(first, last);
  renderLatencyTable(first, last);
}
