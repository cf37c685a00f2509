# A request belongs to one incarnation of a collection

## Problem

A coordinator resolved the name again whenever a call failed on a deleted collection, because its catalog may lag. That
included writes whose outcome it did not know. With the packets toward it dropped, its upsert committed; the row was
deleted, the collection dropped and recreated; and after the link healed, the row appeared in the new collection. With a
session, the applied write got 400, and the Python client opened a new session and sent it again.

We first suspected the handles too, since sessions and jobs are log indexes. They carry the collection's random ID, and
so do the coordinator's caches, so they never collided. Reading the clients found three other cases:

- The Python client splits a large write into batches, and replaced its session between two of them.
- Its `drop_collection` retried a plain `DELETE`, which dropped a collection that was recreated meanwhile.
- `PUT` and `PATCH` describe the collection after changing it, and passed a 404 or 429 of that step on.

The C++ clients write only through job IDs or one session, and drop nothing.

## Options

| Option | Result |
|---|---|
| Never resolve twice | A lagging node answers 404 for a collection that exists, which is a wrong answer. |
| Answer 503 whenever the collection was deleted | Safe, but the first request to a lagging node fails after each recreation. |
| Read etcd before each request | Puts etcd on the query path. |
| **Resolve again only if nothing was applied, and nothing shows that the request preceded the drop** | Chosen. |

The evidence is the read index. A collection remembers the start of the latest fresh read that found it live. If that
is not before the request's arrival, the request overlaps the drop, and 404 is correct. Otherwise the node cannot tell it
from a request sent after the recreation. The cost is one clock reading per read index.

A write that a lagging node sends to a log that is already deleted gets 503, although it was not applied: the node cannot
know. `DELETE` takes a `session_id` as its precondition, which needs no new identifier in the API.

## Other requests

For `PUT`, `PATCH`, `/compact`, `/train` and large reads of the Python client, see
[bug-retry-acts-on-recreated-collection.md](bug-retry-acts-on-recreated-collection.md).
