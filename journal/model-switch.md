# Switching models without losing a write

## Problem

An import ranks at the creation of its job, and every later edit is [replayed on its rows](attribute-updates.md). In a model switch the rows are exported after that, page by page,
so each already contains an unknown prefix of those edits. Replaying "delete where `stock` is 0" then deleted rows that sold out only afterwards.

## The rule

Rows are read at the latest when their part arrives, or when their job is created if it states `rows_precede_job`. If a write by filter lies between the rank and that point,
the coordinator replays those edits on each row of the part. It refuses the part if, after some prefix of them, all of these hold for a row:

- **An update has set the row's value of an attribute that an earlier filter tests.** A filter counts as earlier than its own update, unless that has only one attribute.
- No update by ID shows that the row was read earlier, by leaving another value than the row has.
- The replay has changed or deleted the row.

The write path is unchanged. A restore of the backup that started its record is exempt, because that backup precedes the record.

Both importers state `rows_precede_job`, since their files exist first. `sivf-import --job` creates such a job with the supplied job's rank, so only the edits before the command count.
The supplied job receives no parts. It keeps the rank for a repetition, and succeeds with the first publication. Its cancellation fails the uploads.

## Why no write is lost

Assume that from the third step of [the manual](../docs/import.md#switching-to-a-new-embedding-model) each write reaches the old collection and then the new one, in one order for each row,
and that the new one has every write of the export before the import starts.

1. That step removes what the gradual deployment left in the new collection. Each row that it stores afterwards comes from an upsert and has received all later writes, so it is right.
2. An ID that is upserted or deleted after the rank takes no imported row. By 1 it is right.
3. Any other ID had its final vector before the export began. If its row was not exported, a write to both collections has deleted it.
4. Otherwise the exported row has all edits before the rank, and a prefix of the others. It suffices that the replay of this prefix leaves it unchanged, since the rest then applies as in the source.
   The second condition holds for this prefix, so an accepted row is unchanged or fails the first. Then no attribute that a filter tests changed later in the prefix, since the row would have that update's value.
   When the replay reaches the filter, each such attribute thus has the value that it had in the source: the last replayed one, or else the exported one.
   So each filter matches as it did there, and updates overwrite without reading.
5. An update that sets only an attribute of its own filter finds either the replayed value, which is right, or the exported one, which is already its result.

## Options

The first version looked at no row, and refused every import after a filter and an update of one of its attributes. It cost nothing per part, and refused before the upload.
But it also refused a correct switch, in which the filter preceded the export and the updates followed it. The options below were not built.

| Option | Why not |
|---|---|
| Export one snapshot, and replay from it | The two collections have separate logs. Relating their indexes needs a pause of all writers, which the server cannot check. |
| Refuse the write | The old collection has already applied it, so an application that drops the error diverges silently. |
| Fail the job at the conflicting update | It adds work to every update, and fails an import whose parts had already arrived. |
| Repair an ambiguous row | A row with the later value was either read after the update, or had that value before. A delete is right in only one case. |
| Bind the supplied job to a digest of its input | A changed option would have to discard parts, and a delayed part could return. One job per upload needs no new call. |

The rule still refuses harmless rows, above all after an update by filter, which may have set the value of any row that has it.
The server cannot see a write that the new collection misses, or gets after the import has started although the export has it. So the manual orders the deployment first, and permits no queue of writes by filter.

## Tests and cost

`ImportReplayTest` reads rows after each prefix of seeded edits, and requires the source's result for each accepted one. With 300,000 seeds, it accepted 6.8 million rows, none wrongly, and refused 1.1 million,
of which 135,000 would have been wrong. Without the clause on a filter's own update, it fails at seed 30.

`test_switch_is_refused_or_keeps_every_write` follows the manual on real nodes, with all five writes during a gradual deployment, between the export's pages and during the import, and compares the result with a model.
After a refusal it follows the manual's remedy. Seeds 0 to 149 pass, 107 of them after a refusal. Release 0.4.0 stores wrong rows with 8 of them.

The median time of a part's upload in ms, with 16 dimensions, in three alternating runs on 3 cores of a machine with a load average of 60:

| Edits since the rank | Rows | 0.4.0 | Now |
|---|---|---|---|
| None | 8,192 | 21, 25, 23 | 24, 23, 20 |
| 1 filter, 1,000 updated rows | 100 | 6, 14, 11 | 9, 10, 10 |
| The same | 8,192 | 21, 24, 27 | 31, 30, 27 |
| 50 filters, 500,000 updated rows | 100 | 11, 8, 7 | 16, 13, 12 |
| The same | 8,192 | 25, 20, 21 | 83, 77, 76 |
