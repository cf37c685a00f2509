# One flipped bit in etcd passed for a value of an older release

A member that continues alone has no peer to compare with, and joining members copy its database. The question was whether such a bit can make sivf lose data or
answer wrongly, [given the checksums](bug-unchecked-etcd-values.md). It could.

**Symptom.** etcd stores a key as a protobuf record of key, revisions, version, value and lease. The checksum covered the value's bytes, but not their framing.

- A flipped bit in the value's *tag* makes etcd serve an empty value. An empty registration added a node without an ID to `GET /v1/cluster` and to the nodes'
  catalog files. `test_flipped_bit_in_all_members_changes_no_response[contents]` shows that on `dc660c7`.
- A flipped bit in its *length* cuts off the checksum and the last fields, which etcd skips as unknown fields of its own record. By reading, a truncated intent
  makes a drained node active, and a truncated log record loses its witness. The controller then gave that value a valid checksum.
- By reading, a *revision* of an intent above the store's own fails the comparison of every creation and drain until the store reaches it.

**Cause.** A value without a checksum counts as one of an older release, and a suffix disappears with the end of the value.

**Fix.** A value now also starts with a 6-byte marker, again a protobuf field. A value with the marker, or with a part of it, needs the checksum. An empty value in the
catalog, and a revision outside [1, the store's revision], are corrupt too. The keys of leases have no marker, since an older release must recognize their holders.

| Option | Verdict |
|---|---|
| A suffix that is no protobuf field | etcd would exit on a truncated value, and an older node could not parse an intact one. |
| Refuse unchecked values after the upgrade | It needs a record that survives a rollback of etcd, and a new node has none. |
| Refuse unchecked values with later revisions than a checked one | It misses the first key, and the reads of single keys. |
| A checksum of the database | etcd 3.4 has none, and `sivf etcd` cannot tell etcd's writes to the file from damage. |
| **A marker at the start** | Chosen; 6 bytes per value |

## Why one flipped bit now costs only time

A node uses a value only if its checksum matches the key, so sivf wrote it under that key at some time. What remains is that a key is absent, empty, or has an earlier value.

| Flipped | What etcd serves | Effect |
|---|---|---|
| Value, its tag or its length | A corrupt value | It counts as lost, and is restored. |
| Key | A corrupt value under another key, and the previous value under this one, or none | The first is deleted or restored. The second is a rollback of one key. |
| Key of etcd's tombstone | The deleted key, with its last value | A rollback of one key |
| Revision | An intact value | Above the store's revision, it counts as lost. Otherwise comparisons use the revision as it was read, so the worst case is a delayed write that applies, as after a rollback. |
| Lease | A key that expires early, or never | Liveness and the controller's key only choose whom to ask. A controller acts under a token in each collection's log, and a log under its replicas' promises. |
| Page or index of the database | Absent or earlier records, or etcd exits | A rollback of those keys, or an outage |

A rollback of single keys differs from the supported rollback of all of etcd in one way: the store's revision does not fall. No safety rule depends on that.

- `Catalog::UpdateView` detects a loss by merging the node's copy with the store. Collections, drops, intents and voters only advance in a copy, and a change is
  acknowledged once a quorum of copies has it.
- A node whose own copy is old denies a collection only after `ConfirmCompleteness`, which each process runs at least once, and again after a gap in its lease renewals.
- A log's record never overrides a replica's promise, and an absent one starts no new log without `ConfirmLogIsNew`. The nodes also exchange the count of forced recoveries.

**Remaining.**

- Time: a key whose lease is flipped can outlive its node, which then counts as live, or as the controller, until it starts again. A record that etcd cannot parse stops
  every member that has it; the nodes restore the catalog into empty members. An excluded member waits while the other two differ.
- A flipped bit is one loss of etcd's state. Together with two rolled-back log replicas, it is the known issue of two losses at once.
- Values of an older release are unprotected until the controller has rewritten them, seconds after the upgrade. A log's record is rewritten by its next leader.
- After a flipped length, etcd parses the rest of the value as its own fields. No stored message has a length-delimited field 5, which would replace the value. Bytes
  of a random ID would have to form one, end at a field boundary, and parse as the key's message. That is not excluded, only improbable.
- etcd itself still serves the wrong bytes, so `test_joining_members_copy_no_wrong_value` is still expected to fail.

**Tests.** `tests/test_flipped_etcd_records.py` flips a value, tag, key, revision, lease or tombstone in all real members. `DetectsEachWrongLengthOfTheStoredValue`,
`KeepsTheStateOfANodeWhoseIntentIsTruncated` and `RepairsAnEmptyValueOrAFutureRevisionOfEachKey` cover the lengths and every kind of key.
