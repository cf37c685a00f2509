# Aliases and limited API keys

## Problem

A switch to a new embedding model needs a name that every node resolves to the new collection once the
change has returned. A node's copy of the catalog may be outdated, and etcd may be down.

## Options

- **A key in etcd, and an entry in the former collection's log.** This needs a protocol across two stores,
  and the catalog's copies, quorums and restoration would each need a second kind of entry.
- **A claim in the target's manifest.** It needs no catalog, but a 404 or a switch would have to read the
  logs of all collections.
- **A collection without rows, whose settings name the target,** chosen. Its log orders the changes, a read
  index makes the resolution linearizable, and names are unique. Drains, recovery and the catalog's copies
  handle it unchanged.

The cost is one read index per request and an idle log per alias. With one client, a search took 1.05, 1.44
and 1.70 ms through an alias, and 1.09, 1.86 and 1.63 ms directly, on three collections: the difference is
below the noise. A switch took 9 to 16 ms.

## Sessions

A retry with the former collection's session must succeed if the write was applied, and otherwise get a 409
that stays true. Reading the session table is not enough, because the first attempt may still wait in a paused
node. So the retry goes through the former collection's log, where the session records the highest refused
sequence number. No write up to that number is applied through an alias afterwards.

The first design gave each command the log index at which its alias was read, and let the retry raise a fence to
the current index. It took two log entries, and had a gap: an attempt that was delayed until the alias had been
switched back read a later index, and was applied although its retry had got 409.

`DELETE /v1/collections/{alias}` was refused at first, as ambiguous. But the API promises that an alias works wherever a name
does, so it now drops the collection and keeps the alias, and `sivf status` marks aliases. With the session of a former collection
that still exists it gets 409, because a client takes a 404 for a retry as the acknowledgment of its drop.

## Keys

Named keys have their own file, because clients read the other key files, and a second word there is refused
as a probable label. A scope applies to the name in the request, so a key for an alias follows its switches.

Nodes poll the files. They apply two equal reads only, so that a half-written file revokes nothing. Removing
all keys refuses every request, since a node without keys would otherwise be open. A gRPC stream authenticates
each message, because it can outlast its key.
