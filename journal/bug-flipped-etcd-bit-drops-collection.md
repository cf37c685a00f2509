# One flipped bit in etcd made nodes delete a live collection

Known as a risk from [etcd-member-recovery.md](etcd-member-recovery.md), and reproduced by `k07_flipped_etcd_bit_deletes_collection.py`: a range of
dropped IDs grew to cover a live collection, and each node that read from the damaged member deleted its files.

**Cause.** etcd does not checksum its values, and one value authorizes a deletion. A tombstone had the same flaw: IDs are consecutive, so its lowest bit
can name a live collection.

**Fix.** The ranges have a checksum, and a catalog entry must agree with its key. An invalid value counts as lost, so the nodes write it back from their
copies, which also repairs the member. The controller adds the checksum to a value that an older release wrote.

Confirming each drop with the collection's log is impossible, since a node that missed the drop finds no log.

**Tests.** `CatalogCopyTest.NoFlippedBitInTheStoreDropsALiveCollection` flips every bit of both values.
`CatalogRecoveryTest.AddsAChecksumToTheDroppedIdsAndRepairsThem` covers the repair.

**Cost.** One optional field, which older releases ignore and do not write, so their nodes stay unprotected.

**Not handled.** The ID and settings in a name's entry, and the logs' records, have no checksum. By reading, damage to them can rename a collection or stop its
elections, but one flipped bit deletes nothing.
