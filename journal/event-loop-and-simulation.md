# Event loop and simulation

## Problem

The bugs that lose data need a crash, a partition and a delayed message in one particular order. Real processes reach few such orders per minute and cannot replay one. The production classes therefore have to run unchanged under a scheduler that a seed controls, and the indirection must cost little in production, where every call and query starts and cancels a timer.

## Timers

| Option | Start and cancel, three runs |
|---|---|
| One `asio::steady_timer` each, no other timer pending | 1,395, 1,404, 1,376 ns |
| `TimerQueue` behind one system timer, no other timer pending | 30, 30, 30 ns |
| The same, inserted ahead of 1,000 pending timers | 92, 92, 93 ns |

Measured by `transport_benchmark` on a loaded AMD EPYC VM. Asio rearms its timerfd whenever a timer becomes the earliest, and runs a handler for each cancellation; the first row is its worst case. At 1.6 µs per call and side, that would have almost doubled the cost of a call. `TimerQueue` is a binary heap with removal. The system timer is rearmed only for an earlier time, and may fire with nothing to do.

Leaving cancelled entries in the heap would be simpler, but almost every timer is cancelled, and some have no finite deadline, so the heap would grow without bound.

## One queue per process

The first design had one queue for the whole simulation. Pausing a node then means parking its events while they remain cancellable, and crashing it means searching the queue. Instead, each simulated process owns a `TimerQueue`, and the simulator runs the earliest head among those not paused. A pause is a flag, and a crash drains one queue. A step costs time linear in the number of processes, which is small for the 3 to 10 of a typical test.

`simulation_benchmark`, one run: five nodes with a `ClusterDirectory` run 3.4 million events per second, and 60 virtual seconds take 1.9 ms. Starting and destroying that cluster takes 34 µs.

## Crashes without leaks

Tasks are never cancelled, so a crash destroys them from outside: first the spawned coroutines, then pending closures and callbacks, then the components that all of these refer to. Requests and store operations in flight belong to the simulator and still arrive. They may hold a `Promise` of the dead process, so a terminated loop stays allocated and discards whatever is posted to it. That replaces a liveness token in every closure.

## What the models allow

They are deliberately harsher than the real thing where the interface permits it:

- A request may be duplicated, or reach a later process of its target. TCP does neither.
- A power loss keeps any subset of the unsynced writes and directory operations, not only a prefix as a journaling file system would.
- After a failed sync, the writes stay readable and never become durable, as on Linux.
- Each process has a clock offset of up to 1,000 hours.

One test suite runs against both the POSIX and the in-memory file system, to keep their contracts equal.

Not modelled: clock drift, bandwidth, and data races, since executors run their closures one at a time. ThreadSanitizer covers the last.
