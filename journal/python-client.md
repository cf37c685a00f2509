# The Python client

## Problem

A search on a small collection takes about a millisecond on the server, so a client can easily cost more than the search.
It also has to be correct under retries, with a blocking and an asyncio interface that cannot drift apart.

All times are CPU time of the client process on an AMD EPYC with 32 cores and a load average of 40 or more, for a search with
dimension 768 and `k` = 50. The load inflates them and makes them vary by a factor of two, so only alternating runs compare.

## HTTP library

Bare requests with a prepared body, three alternating rounds of 500, in µs per request:

| Library | Rounds | Assessment |
|---|---|---|
| `http.client` | 106, 149, 147 | No pool and no asyncio; those would be ours to maintain |
| **urllib3 2.8** | 259, 340, 246 | Blocking client |
| **aiohttp 3.14** | 254, 331, 486 | asyncio client |
| httpx 0.29 | 635, 959, 700 | |
| httpx 0.29, asyncio | 1,849, 1,376, 1,583 | |

httpx was the first guess, because one library covers both interfaces. It costs about 2.7 times as much as urllib3, and
about 5 times as much as aiohttp. A transport is only 50 lines, so two libraries are cheap. aiohttp about doubles the
import time, so it is imported only by `sivf.aio`.

| Other step, same rounds | µs |
|---|---|
| Vector as a JSON list with `json`; as base64 | 300 to 572; 10 to 18 |
| Response with `json.loads`; with `orjson.loads` | 38 to 65; 16 to 29 |

With a recorded response in place of the transport, a whole `search` takes 48 to 51 µs. In the real loop it exceeded bare
urllib3 by 350, 230 and 200 µs (three runs of `bench/time_python_client.py`, medians of seven). The likely cause of the difference is
that caches are cold after each wait on a saturated machine; that was not verified.

## Writing the logic once

| Option, compared on paper | Assessment |
|---|---|
| A blocking wrapper around the asyncio client | Needs a thread with an event loop, which a fork does not copy |
| Generating the blocking source from the asyncio source | A build step, and two copies in the repository |
| **Generators that yield requests** | Each interface is a short driver, and retries are testable without I/O |

`ParamSpec` carries each operation's signature to both interfaces, so mypy checks callers. The cost is that `help()` shows
the generator as the return type.

## Retries

- **A session must not cross a fork.** Parent and child would use the same sequence numbers, and the server would acknowledge
  the later write as a retry without applying it. Sessions and connections are bound to the process ID. With that check
  removed, the fork test fails.
- **An expired session is replaced only if every earlier attempt was refused with 4xx.** Otherwise a new session could apply
  the write twice, so the error is raised with `outcome_unknown`.
- **The retry timeout counts from the first failure.** Counted from the call's start, one attempt of an upload on a paused
  node (61 s) would use it up, and no other node would be tried.
- **A failed node is avoided for ten times the attempt's duration.** The first version used 10 s for any failure. On review,
  one quick 503 from each node would then send all requests to a single node for 10 s, while a paused node would stall a
  write for 11 s out of every 21.
- An upsert of several requests checks all rows against the collection's settings first. That repeats the server's rules
  for attributes, but otherwise a bad last row would leave the call half applied.

## Resuming an import

| Option, compared on paper | Assessment |
|---|---|
| One job per shard | Resumes after any time, but publishes part of the data, and trains the model on the first shard alone |
| Ask the server for its parts | It does not know which file rows they came from |
| **One job, and a local file with the number of uploaded parts** | Atomic. Parts have a fixed row count, so the number determines the rows. |

Parquet batches are cut to that row count across row groups, so that a part does not depend on Arrow's batching. Files are
identified by size and modification time, because hashing would read them again.

The server expired an idle upload after two minutes, which made resumption useless after any real interruption. It is now an
hour. An import of 200,000 float16 rows of dimension 768 with two attributes checked 100,000 rows/s and uploaded 42,000
rows/s to three local nodes, with a peak of 410 MB resident. It was stopped at 20% and resumed after 127 s (one run).

Repeated IDs are refused by default, unlike in the API. The column `id` is chosen by its name, and IDs that restart in each
shard would silently leave only the last shard.

## The OpenAPI document

It is written by hand, because the decoders are closures from which no schema can be generated. The test takes the accepted
request fields from the server's message for an unknown field, and the methods from `Allow`. The published response schemas
admit new fields, so that generated clients survive an upgrade; the test closes them. Removing one response field and renaming
one request field failed five of the comparisons with the server's behavior.
