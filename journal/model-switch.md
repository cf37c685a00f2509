# Switching models without losing a write

## Problem

An import ranks at the creation of its job, and every later edit is [replayed on its rows](attribute-updates.md). In a model switch the rows are exported after that, page by page,
so each already contains an unknown prefix of those edits. Replaying "delete where `stock` is 0" then deleted rows that sold out only afterwards.

## The rule

Rows are read at the latest when their part arrives, or when their job is created if it states `rows_precede_job`. That request is refused if, between the rank and it,
**an update names an attribute that an earlier write by filter tests.** A write by filter counts as earlier than its own update, unless that has only one attribute.
The coordinator checks a fresh snapshot, so the write path and the log's rules are unchanged. Restores are exempt, because a backup precedes its record.

Both importers state `rows_precede_job`, since their files exist first. `sivf-import --job` creates such a job with the supplied job's rank, so only the edits before the command count.
The supplied job receives no parts. It keeps the rank for a repetition, and succeeds with the first publication.

## Why no write is lost

Assume that from the third step of [the manual](../docs/import.md#switching-to-a-new-embedding-model) each write reaches the old collection and then the new one, in one order for each row,
and that the new one has every write of the export before the import starts.

1. That step removes what the gradual deployment left in the new collection. Each row that it stores afterwards comes from an upsert and has received all later writes, so it is right.
2. An ID that is upserted or deleted after the rank takes no imported row. By 1 it is right.
3. Any other ID had its final vector before the export began. If its row was not exported, a write to both collections has deleted it.
4. Otherwise the exported row has all edits before the rank, and a prefix of the others. No attribute that a filter in that prefix tests changes later in the prefix.
   When the replay reaches the filter, each such attribute thus has the value that it had in the source: the last replayed one, or else the exported one. So the filter selects the same rows.
   Updates overwrite without reading, so after the prefix the row equals the exported one, and the rest applies as in the source.
5. An update that sets only an attribute of its own filter finds either the replayed value, which is right, or the exported one, which is already its result.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Export one snapshot, and replay from it | The two collections have separate logs. Relating their indexes needs a pause of all writers, which the server cannot check. |
| Refuse the write | The old collection has already applied it, so an application that drops the error diverges silently. |
| Fail the job at the conflicting update | It adds work to every update, and fails an import whose parts had already arrived. |
| Decide per row at the publication | A row with the later value was either read after the update, or had that value before. A delete is right in only one case. |
| Bind the supplied job to a digest of its input | A changed option would have to discard parts, and a delayed part could return. One job per upload needs no new call. |

The rule refuses some harmless sequences, since it does not look at rows. An application that filters on an updated attribute must name IDs instead until the import starts.
The server cannot see a write that the new collection misses, or gets after the import has started although the export has it. So the manual orders the deployment first, and permits no queue of writes by filter.

## Tests and cost

`ImportReplayTest` replays 5,000 seeded sequences after each of their prefixes, and requires one result wherever the rule accepts. `test_switch_is_refused_or_keeps_every_write` follows the manual
on real nodes, with all five writes during a gradual deployment, between the export's pages and during the import, and compares the result with a model.
