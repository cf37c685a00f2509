# Most values in etcd had no checksum

**Symptom.** By reading: a flipped bit could change a collection's ID or settings, a node's address or state, the voters or a log's record.
[An earlier fix](bug-flipped-etcd-bit-drops-collection.md) covered only the values that authorize a deletion.

**Fix.** `AddChecksums` wraps the store, below all its users. It appends a 5-byte tag and the CRC-32C of the key and the value. A value with only one of the two is corrupt, so no flipped bit can
pass for an older release's value, which has neither. The controller rewrites those.

A corrupt value is read as empty. A log's leader fills in an empty record. A key of the catalog counts as lost: a node writes it back from its copy, or else deletes it,
so that a node that has it but reads an intact member of etcd notices.

| Option | Verdict |
|---|---|
| A field in each message | One place per kind of key, and none for the keys of leases |
| A prefix | A node of an older release that is started by mistake would find every value malformed, and overwrite it. |
| **A suffix in the form of a protobuf field** | Chosen |

**Cost.** 9 bytes per value, and one write per old value after the upgrade.

**Limit.** Damage to the tag and to the rest of one value made it look old, and [so did a flipped length](bug-truncated-etcd-value.md). Refusing old values after the upgrade would need a record that survives a rollback of etcd.

**Tests.** `ChecksummedStoreTest`; `RepairsAFlippedBitInEachValueOfTheStore`, `EmptyNodesActOnNoCorruptEntry` and `AddsChecksumsToTheValuesOfAnOlderRelease` in `CatalogRecoveryTest`.
