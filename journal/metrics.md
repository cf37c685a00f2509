# Metrics and the dashboard

## Problem

A slow or refused search did not say which stage or which condition caused it. Recording had to cost nearly nothing at
100,000 searches per second, and must not make the simulation depend on shared state.

## Where the values live

| Option | Outcome |
|---|---|
| A process-wide registry with atomic counters, as in prometheus-cpp | Not built. The simulation runs many nodes in one process, so they would share counters. |
| A registry per node, with series looked up by name and labels | Not built. It needs either a lookup per update or a handle per series in each component. |
| A struct of integers and histograms in the coordinator | Chosen. Only the event loop touches it. A scrape copies it on the loop and formats the copy elsewhere. |

A request adds two histogram updates, each a binary search of 22 bounds, and one clock read. Everything else is per batch
or an increment. The estimate is under 100 ns per search; it was not measured. A scrape with two collections is 24 kB.

The only label with user text is `collection`, and only on gauges computed during the scrape. Counters per collection
were left out: they would need removal when a collection is dropped, and would let a client that searches absent names
create series.

## What is counted where

- The first plan counted routing and partial answers in the fan-out. A search can run its fan-out twice, when its early
  snapshot proves too old, so they are counted when the result is assembled.
- Invalid and overloaded requests are not in the duration histogram. Under overload most requests are refused in
  microseconds, and the p99 would improve as the service got worse. Timeouts are included for the opposite reason.
- `sivf_worker_requests_total` counts messages, while the 5% hedge budget counts hedged requests. One hedged request for
  15 segments becomes up to 15 messages to their other holders; see [scaling](scaling.md).

The tests parse the output with the Prometheus Python client. `promtool check metrics` 2.42 also accepted it, once, by hand.

## The dashboard

It is five static files without a framework or a build step, and uses only the public API and `/metrics`. It shows the
latency of one node, because the cluster's would need either cross-origin requests to every node or a fan-out per second
and viewer. Describing a collection is such a fan-out, so the page repeats it only when the collection's health changes.

Values enter the page only as text nodes. The content security policy also requires Trusted Types, so an assignment to
`innerHTML` would throw, and the browser test fails on any exception. That test uses markup as a node ID, an attribute and
a field name. `JSON.parse` rounds integers above 2^53, which would have changed `integer` attributes and filters
silently; the console keeps their source text.

The first screenshot showed that a long node ID pushed the state column out of view, so it is now the second column.

CMake embeds the files as raw string literals. `#embed` is only an extension in Clang 19's C++.
