# One test queue, and caches outside the checkout

## Problem

`scripts/test` took 45 to 55 minutes, stopped at the first failed stage, and gave property tests and fuzzers new inputs in each run.
Its stages ran in turn, each with its own idle tail, and a black-box test reserved four cores while it mostly waited.

## Compilation

| Option | Result |
|---|---|
| CMake's precompiled headers with ccache's `base_dir` | 0 of 39 hits in a second checkout. CMake passes `-Xclang -include PATH`, which ccache hashes without making it relative. |
| Caching the precompiled header itself | Not tried: it contains the absolute path of its checkout. |
| **Only `-include-pch`, the header uncached and represented by a `.sum` file** | 39 of 39 hits |
| One header per `-mtune` value | Unnecessary once `-mtune=generic` is global |

The generated protobuf headers are not precompiled, since they change. The gain of the precompiled headers alone was not measured.

clang-tidy 22 cannot read clang 19's precompiled header, so it runs without one. That also finds a missing `#include`, as it did once.
Its passes are cached by the contents of their inputs: with the release build, 161 s when most sources had changed, and 12 s when a few had.
Five checks that are new in version 22 are off, since they reported 108 correct uses, such as constant seeds in tests and `1.0ms`.

## The queue

| Option | Why |
|---|---|
| pytest-xdist for all three binaries | The binary is a module global, and the C++ tests would still have their own tail. |
| A scheduler of our own | CTest already has costs, processor counts and affinity. |
| **A generated CTest file** | Chosen. A chunk of one file's tests shares a process and a cluster. |

CTest gives a single free core to the next one-core test, so the C++ tests overtake the shorter chunks. The cores stay occupied, but the order
is only roughly longest first. Without recorded durations, the twelve fault schedules formed one chunk of over 500 s.

A first run on 26 cores beside other work, at a load average of 90 to 120, had no failure in 4,400 entries. It was stopped after 38 minutes.

## Repeatable inputs

The seed is a hash of the C++ and protobuf sources, not of the tree, so a change of the documents keeps the inputs.
Each fuzzer's input count is what it ran in 20 s, scaled to about 25 s of CPU time.
