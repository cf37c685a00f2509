# Any web page could write to a default cluster

**Found** as a suspicion in docs/security.md, and reproduced by an independent model-run test (`k24_cross_origin_request_writes.py`).

**Symptom.** With the headers of a cross-site `fetch` that needs no preflight, a delete, an upsert and a forced recovery got 200. With a foreign
`Host`, as after DNS rebinding, a read returned rows.

**Cause.** The API read neither `Origin` nor `Host`, and a loopback cluster has no keys.

**Fix.** `CheckRequestSite` runs for JSON requests of both HTTP versions on a node without keys. It refuses a cross-origin request that is not
`GET` or `HEAD`, judged by `Sec-Fetch-Site` and otherwise by `Origin`. Without TLS and `--insecure`, it also refuses a `Host` that could be a
public domain. Browsers cannot send gRPC.

**Considered.** Requiring `Content-Type: application/json` would break the README's `curl -d`, and does not stop rebinding. Comparing only `Origin`
with `Host` would break the dashboard behind a proxy that replaces `Host`. Resolving the name proves nothing, since rebinding makes it resolve to loopback.

**Test.** `tests/test_cross_site.py`. It sends a browser's headers; no real browser made a cross-site request.

**Cost.** A proxy that passes a domain as `Host` to loopback nodes without keys now needs `--insecure` on them.
