# The rank of an import

## Problem

An import ranked as of the transaction that published it. A test that wrote to the IDs of a file during its import saw 37
of 41 deletes and upserts undone. The fault suite accepted that, because its model let an import take effect at any time
during the call. It now ranks an import below every write that began after the job's creation.

## Options

None was timed; the sizes are computed.

| Option | Outcome |
|---|---|
| Give the segments the job's ID as their base index | The history must then reach back to the creation. An abandoned upload holds it for an hour: 36M changes at 10,000/s, over twice the limit. It also does not order two imports. |
| Store a version with each row, and keep tombstones | Changes the segment format, and costs 8 bytes per row forever. |
| Publish imports in the order of creation | An abandoned upload would block later imports. |
| **A record per import, spilled to files** | 8 bytes per written ID and open import. The search path is unchanged. |

One record shared by all imports would save space when many are open, but its files must be cut at each creation, and each
import's limit would depend on the others.

## Design

The state machine owns the record: it retains the history after `spilled_index`, accepts only contiguous spills, and fails
an import whose record would be incomplete. A worker reads the files and the history from one snapshot, so a concurrent
spill loses no write. The files are applied before the locks are taken, and only the rest under them.

The files are in log order and versioned. An update of attributes or a delete by filter can become another field of
`ImportRecordContents`, which the same step applies in order.

## Wrong guesses

- Hiding old rows read all IDs of the imported segments and ignored their bitmaps. That was harmless while a marked ID
  always recurred in a later segment. Now it would have hidden the very upsert that superseded the row.
- At first the import's job owned the files, so that the garbage collector needed no change, and nothing verified them. The
  cluster simulation found corrupt copies that stayed in 4 of its 10 shards, and failed attempts left files until the job
  ended. A transaction now owns each spill, and the holders scrub and restore their copies.
- The importers create the job before they check their files, which can take longer than the job's timeout. Uploading a
  placeholder as part 0 would renew it, but a delayed copy could replace the real part. Hence `POST /renew`.
