# Journal

Each entry records one design decision or one bug: the problem, the options with their measurements, and what failed. An entry describes the code at the time of its writing.
[The manual](../README.md#documentation) describes the current product.

## The index in a segment

- [The codec of the in-segment index](list-codec.md): local lists, fine lists and 4-bit codes, and how they differ from the prototype.
- [Which fine lists to scan](list-cutoff.md): one distance per query prunes the fine lists.
- [The cost of a scan per code](scan-cost.md): prefetching, byte planes and batched projection, against the limit of memory.
- [The scan of one query on one of 400 workers](single-query-scan.md): its roofline, and a shorter loop over row codes.
- [Measuring the list margin and the cutoff](measured-pruning.md): what a large collection's scan skips, and why it has no more lists.
- [Selecting shards by their yield](shard-selection.md): fewer workers per query, deletes near the queries, and why the calibration keeps its reserve.
- [Scan margins in the effort levels](scan-margins.md): how wide the codes' bounds are at each effort level.
- [Segment format 3](segment-format-3.md): float16 rows, duplicates and the vector index.
- [Reading rows that are outside the page cache](disk-reads.md): a spare thread runs while a query waits for rows.
- [Loading searched rows into the page cache](page-cache-loader.md): huge pages in free memory, instead of a disk read per row.
- [Locking the float32 rows in memory](locked-rows.md): why the kernel evicted rows that fit into memory.
- [Unreadable pages of a mapped segment](unreadable-pages.md): surviving SIGBUS in a mapped file.
- [Checksums of files that end in a checksum](file-checksums.md): why a trailing CRC is rotated.
- [Row liveness on a worker](row-liveness.md): which rows of an immutable segment a snapshot sees.
- [Attributes and filters](filters.md): attribute columns and filtered scans.
- [The cost of a filter](filter-cost.md): one lookup per element, and steps that end at the deadline.
- [Array attributes, count and scan](array-attributes.md): tags, added attributes, counts and pages.
- [Updates and writes by filter](attribute-updates.md): an edit history, overlays, and folds without vectors.
- [Search by ID, groups and cursors](search-options.md): by-ID, grouped and paged searches on top of plain ones.

## Routing, training and the tail

- [The canonical distance](canonical-distance.md): equal float64 bits on every instruction set.
- [The int8 screen and its bound](exact-screen.md): exact results from int8 bounds.
- [Proof of the exact screen's bounds](exact-screen-proof.md): the derivation of those bounds.
- [The projection filter](projection-filter.md): principal components before the screen.
- [A projected screen for the tail](tail-projection.md): one projection per tail.
- [Scanning a tail backlog](tail-backlog.md): dividing a large tail among the workers.
- [Routing returns an exact set in approximate order](routing-sets.md): why routing does not sort exactly.
- [Routing by codes](shortlist-routing.md): routing rules 2 and 3.
- [K-means](kmeans.md): deterministic training of 65,536 lists.
- [Distributed training](distributed-training.md): mini-batch rounds on many workers.
- [Two levels of lists, and where the probe rule sits](list-hierarchy.md): a design on paper for 3 billion rows.

## Recall

- [Deciding per query which lists to scan](probe-rule.md): a network estimates each list's hits.
- [The cost of audits and calibrations](audit-cost.md): references, budgets and small collections.
- [One effort level per class of search](effort-levels.md): what calibration and audits adjust.
- [Auditing the hits that a request returns](selection-audits.md): classes for the search options, and the reference.
- [Reproducible training and calibration](reproducible-training.md): seeds from the manifest, and the tests that remain random.
- [Measuring the recall of real searches](measured-recall.md): sampling real queries.
- [The recall suite](recall-suite.md): the cases that default searches must pass.
- [Recall on held-out datasets](recall-held-out.md): a blind run on further data.
- [Recall on independent datasets: the first run](recall-independent-datasets.md): datasets written without knowing the fixes.

## The path of a search

- [One log index names a snapshot](snapshot-in-the-log.md): segments, tail and deletes change together.
- [Read index](read-index.md): fresh reads without the leader.
- [Searching before the snapshot is known](early-search.md): overlapping the read index with the scan.
- [Leases on the snapshots of long reads](snapshot-leases.md): long reads beside writes.
- [One plan per query, one loop per batch](query-plan.md): the coordinator's state machine.
- [Fan-out, hedging and batching](fan-out.md): messages cost more than scans.
- [Pacing the log's feed](feed-pacing.md): fewer packets on idle workers, large entries, and flushes into many shards.
- [The fan-out on 400 workers](large-fan-out.md): idle connections, the batch delay, and why the placement stays.
- [One round on a small cover of holders](holder-cover.md): asking few workers.
- [Slow workers among 400](slow-workers.md): a queueing model, and why fewer hedges are faster near capacity.
- [A layout per fingerprint](layout-per-fingerprint.md): a narrow fan-out under two models.
- [Dropping shards with few expected hits](shard-dropping.md): exchanging lists so that a query needs fewer shards.
- [Waiting for the slowest worker](straggler-splitting.md): queries leave a batch that waits.
- [Seeding the threshold](threshold-seeding.md): a first round that learns the threshold.
- [Predicting the threshold](threshold-prediction.md): saving that round.
- [Removed neighbors](removed-neighbors.md): checking for absent rows only near them.
- [Thinned neighbors](thinned-neighbors.md): the cost of filters, and noticing absent rows from the distances of the hits.
- [A tighter predicted threshold](threshold-features.md): what its slack costs, list statistics as features, and near duplicates.
- [Forming batches in the client](client-bursts.md): why the client groups requests.
- [Admission control](admission-control.md): refusing work that would be late.
- [One rule for the memory of tails](memory-budget.md): when upserts are refused.
- [The memory of updates](memory-of-updates.md): patches instead of records, and what counts against the budget.
- [Short steps on the event loop](inline-steps.md): a coordinator's thread wake-ups, its CPU time and its batch delay.
- [What breaks the p99 on one machine](one-machine-timeline.md): timelines of failed trials, and an earlier flush.
- [The minimum of the admission limit](admission-minimum.md): answering in time when many coordinators are overloaded.
- [The rules of admission and memory](admission-rules.md): the limits and constants.
- [The coordinator role](coordinator-role.md): discovery of the nodes that take searches.

## Layout and maintenance

- [List-range layout](list-range-layout.md): shards of lists instead of rows.
- [Partitioning the lists among workers](list-partition.md): numbering lists so that shards are local.
- [Extra copies of hot shards](extra-copies.md): spreading a popular product's queries.
- [Zones](zones.md): placement across failure domains.
- [Maintenance as transactions in the log](maintenance-transactions.md): locks and commits of background work.
- [The incremental manifest](incremental-manifest.md): edits that share the unchanged segments.
- [Merge policy](merge-policy.md): bounding both segments and rewrites.
- [Retraining, resharding and full compaction in steps](rewrite-steps.md): bounded disk space and resumable jobs.
- [Latency spikes from maintenance](maintenance-spikes.md): pacing flushes and merges.
- [How background threads yield a core](background-scheduling.md): rejected CPU policies, calibrations, and pauses while searches need the cores.
- [Which work a query thread takes first](priority-steps.md): a second queue for short steps, and where the cores go at the limit.
- [The sustained rate on one machine](main-job-rates.md): where the time goes, a timeline, and every alternating run against `b5c54c8`.
- [Jobs that stall](job-stalls.md): causes of slow jobs after faults.
- [Import straight into the serving layout](direct-import.md): parts, runs and shards.
- [Publishing an import](import-publication.md): an atomic upsert of billions of IDs.
- [The rank of an import](import-rank.md): later writes win over an import.
- [Switching models](model-switch.md): when writes by filter can be replayed on imported rows.
- [The CPU time of `sivf import`](import-speed.md): where an import's time went.
- [Backup](backup.md): pinning a snapshot for hours.
- [A backup as one stream](backup-stream.md): chained checksums for pipes.
- [The record of a restoring collection](restore-record.md): why no end of a restore loses a write.
- [Idle collections](idle-collections.md): their memory and heartbeats.

## The log and durability

- [Log protocol](log-protocol.md): Raft with untrusted disks.
- [The log's rules in detail](log-rules.md): elections, recovery, instances and exclusion.
- [Quorums count processes](process-identity.md): fencing a replaced process.
- [Handing over at SIGTERM](handover-at-sigterm.md): planned restarts without an election timeout.
- [Large log entries](log-large-entries.md): writes of 170 MB.
- [Scrubbing the log's files](log-scrubbing.md): finding damage before a restart does.
- [Bounding a collection's state](bounded-state.md): checkpoints below 2 GiB.
- [What `sivf node recover` may discard](forced-recovery.md): ending a wait that only an operator can end.
- [Fences that outlast etcd and their collection](recovery-fences.md): stopping former replicas for good.
- [Spare checkpoints](spare-checkpoints.md): recovering a state whose files still exist.
- [Keeping the losing side of a fork](quarantine.md): files that may be the only copy.
- [File ownership and garbage collection](file-ownership.md): telling an orphan from an unpublished file.
- [A restart invalidates confirmed files](restart-fence.md): a lost bitmap in the simulation.
- [Files that vanish under a running node](vanishing-files.md): noticing a removed directory.
- [Stalled disks](stalled-disks.md): nodes that answer pings but cannot sync.
- [The rules of repair, disk space and placement](storage-rules.md): the timeouts and thresholds.

## etcd and the catalog

- [Restoring the catalog from the nodes, without permanent tombstones](catalog-copies.md): etcd needs no backup.
- [At most five voters](five-voters.md): who saves a catalog change.
- [Catalog files from another cluster, and delayed creations](foreign-catalog-files.md): one directory must not change a cluster.
- [A request belongs to one incarnation of a collection](request-incarnation.md): dropped and recreated names.
- [Aliases and limited API keys](aliases.md): an alias is a collection without rows.
- [Restarting etcd members whose directories may be damaged](etcd-member-recovery.md): which member may start.
- [Replacing, moving and excluding a member of etcd](etcd-member-exclusion.md): restarts without the third member.
- [etcd's load with hundreds of workers](etcd-load.md): longer leases for pure workers.
- [The rules of etcd, the catalog and readiness](catalog-rules.md): every case of a loss or restart.
- [One release at a time](one-release-at-a-time.md): why there is no rolling upgrade.

## Interfaces and runtime

- [The HTTP and JSON path](http-json-path.md): keeping text off the event loop.
- [JSON over HTTP/2](json-over-http2.md): both APIs through one proxy.
- [The gRPC API and the multiplexed client](grpc.md): many searches per packet.
- [The Python client](python-client.md): retries and overhead.
- [Pairing client input](client-input.md): arguments pair by position.
- [A number means its exact value](exact-values.md): float32 attributes and filters.
- [What the importers and the Python client accept](import-file-rules.md): every accepted and refused input.
- [Access control and encryption](security.md): TLS and keys on five ports.
- [Metrics and the dashboard](metrics.md): stages and reasons at low cost.
- [Transport](transport.md): connections between nodes.
- [One thread for the event loop and the scans](loop-executor.md): the wake-ups and packets of a request on a one-core worker.
- [Event loop and simulation](event-loop-and-simulation.md): one code path for production and tests.
- [Stalls of the event loop under large writes](loop-stalls.md): work that grew with the data.
- [PID 1, cgroups, name resolution and idle connections](host-limits.md): running in a container.
- [Packaging](packaging.md): etcd and licenses in the package.

## Testing and reviews

- [Independent tests of the fixes for 0.5.0](independent-tests-0.5.0.md): what they covered, the regressions they found, and the open leads.
- [Log simulation](log-simulation.md): its faults and checks.
- [Why random faults missed the targeted scenarios](simulation-gaps.md): what random faults did not reach.
- [The black-box fault suite](fault-suite.md): recording and checking real processes.
- [Can the checks fail?](defect-injection.md): patches that the tests must catch.
- [The tests of each promise](promise-tests.md): an index from guarantees to tests.
- [The tests of known issues](known-issue-tests.md): expected failures.
- [One test queue, and caches outside the checkout](ci-queue.md): the time of a whole run.
- [Tests that fail by chance](test-reliability.md): their causes and fixes.
- [Load generator](load-generator.md): an open loop that checks answers.
- [Review of the weakened checks](weakened-checks.md): which loosened tests were justified.
- [Assumptions about etcd, protocols, libraries and file formats](external-assumptions.md): the code read against specifications.
- [Review of process identity, import rank and checkpoints](identity-review.md): findings of an independent review.
- [Review of readiness, the catalog, incarnations and client input](safety-review-operations.md): findings of another.
- [Audit of sizes, bounds and cleanups](size-audit.md): unbounded sizes and unchecked results.
- [Leads in the catalog that led to no change](catalog-leads.md): suspicions that were not confirmed.
- [Ten contradictions between the documents](document-contradictions.md): the former manual against the code.

## Measurements

- [What the fixes of 0.5.0 cost the main job](cost-of-fixes-0.5.0.md): three alternating runs against 0.4.0.
- [Speed on 400 workers](speed-on-400-workers.md): the searches of release 0.5.0, each change's gain, and what stands in the way.
- [Maintenance beside searches](maintenance-beside-searches.md): a retraining, filters, an export and a recall measurement on 80 workers.
- [Where the time goes on 400 workers](time-on-400-workers.md): the load and the searches of release 0.4.0, against their limits.
- [400 workers](400-workers.md): rehearsals and runs at the full fan-out.
- [Throughput on 40 machines](cluster-throughput.md): reaching 100,000 queries/s with release 0.1.0.
- [Throughput on one machine](one-machine-throughput.md): where a node's CPU time went.
- [The cost of each job and call at two sizes](costs-at-two-sizes.md): and a prediction for 3 billion rows.
- [Costs that grew faster than the node count](scaling.md): 50 to 400 processes on one machine.
- [One core against Faiss](faiss-comparison.md): finding Faiss's best configuration.
- [What features cost searches](feature-cost.md): TLS, attributes and jobs beside searches.
- [Latency of the other operations](operation-latency.md): gets, writes, restarts and compactions.
- [Measurements of earlier releases](earlier-benchmarks.md): all figures of the former manual.
- [Fault runs and outage times of earlier releases](fault-runs.md): outages per kind of fault.
- [The run on separate machines, repeated in network namespaces](namespace-run.md): power losses on one machine.
- [The recall suite on release 0.1.0](recall-suite-0.1.0.md): every case.
- [The recall suite with the probe rule](recall-suite-54217a7.md): every case.
- [Every change up to commit `dc660c7`](release-history.md): the former changelog.

## Replaced designs

- [Calibrating the default nprobe](calibration.md): one `nprobe` per collection.
- [Finding rows that the model does not describe](outliers.md): a separate search of unusual rows.
- [Segment format](segment-format.md): versions 1 and 2.
- [Codec and bound width](codec.md): 1-bit codes of every dimension.
- [Projected codes and one preparation per query](projected-codes.md): codes of 32 principal axes.
- [Wide projections for real embeddings](wide-projection.md): codes of up to 512 axes.
- [Sub-lists](sub-lists.md): clusters of 40 rows within a list.
- [Blocks instead of sub-lists](blocks.md): clusters of 16 rows.
- [Scan loop](scan-loop.md): the scan of those codes.
- [Bounds among near duplicates](near-duplicates.md): their bounds among copies.

## Bugs

Each `bug-NAME.md` has the symptom, the cause, the fix and the test.

### Upgrades and mixed releases

[backup-during-upgrade-loses-target-recall](bug-backup-during-upgrade-loses-target-recall.md),
[drop-refused-by-first-release](bug-drop-refused-by-first-release.md),
[jobs-hang-during-upgrade](bug-jobs-hang-during-upgrade.md),
[joining-node-ends-unfinished-upgrade](bug-joining-node-ends-unfinished-upgrade.md),
[old-node-state-blocks-upgraded-node](bug-old-node-state-blocks-upgraded-node.md),
[older-node-joins-after-upgrade](bug-older-node-joins-after-upgrade.md),
[paused-old-node-misses-drops](bug-paused-old-node-misses-drops.md),
[ready-command-first-release](bug-ready-command-first-release.md),
[remove-fails-during-upgrade](bug-remove-fails-during-upgrade.md),
[removed-old-node-serves-diverged-state](bug-removed-old-node-serves-diverged-state.md),
[replaced-process-during-upgrade](bug-replaced-process-during-upgrade.md),
[restore-fails-over-to-old-release](bug-restore-fails-over-to-old-release.md),
[row-codes-discard-views](bug-row-codes-discard-views.md),
[rollback-reverts-state-of-first-release](bug-rollback-reverts-state-of-first-release.md),
[starting-node-skips-upgrade-check](bug-starting-node-skips-upgrade-check.md),
[state-limits-off-during-upgrade](bug-state-limits-off-during-upgrade.md),
[tail-scan-garbage-during-upgrade](bug-tail-scan-garbage-during-upgrade.md)

### Backup and restore

[backup-to-url-writes-local-directory](bug-backup-to-url-writes-local-directory.md),
[blocked-pipe](bug-blocked-pipe.md),
[drain-overlooks-backup](bug-drain-overlooks-backup.md),
[export-lacks-added-attributes](bug-export-lacks-added-attributes.md),
[failed-restore-not-repeatable](bug-failed-restore-not-repeatable.md),
[failed-stream-replaces-backup](bug-failed-stream-replaces-backup.md),
[backup-to-closed-output](bug-backup-to-closed-output.md),
[interrupted-backup-leaves-files](bug-interrupted-backup-leaves-files.md),
[large-backup-exceeds-part-limit](bug-large-backup-exceeds-part-limit.md),
[older-restore-misses-recall](bug-older-restore-misses-recall.md),
[previous-restore-command-blocks-reads](bug-previous-restore-command-blocks-reads.md),
[recovery-ignores-lost-record](bug-recovery-ignores-lost-record.md),
[repeated-restore-undoes-early-delete](bug-repeated-restore-undoes-early-delete.md),
[restarted-holder-ignores-pinned-segment](bug-restarted-holder-ignores-pinned-segment.md),
[restore-accepts-other-settings](bug-restore-accepts-other-settings.md),
[restore-answers-no-hits](bug-restore-answers-no-hits.md),
[restore-continues-in-another-collection](bug-restore-continues-in-another-collection.md),
[restore-misrounds-target-recall](bug-restore-misrounds-target-recall.md),
[restore-outlives-its-record](bug-restore-outlives-its-record.md),
[restore-retry-discards-record](bug-restore-retry-discards-record.md),
[restore-trains-untrained-collection](bug-restore-trains-untrained-collection.md),
[successful-backup-listed-as-failed](bug-successful-backup-listed-as-failed.md),
[too-many-centroids](bug-too-many-centroids.md),
[writes-displace-restored-model](bug-writes-displace-restored-model.md)

### The Python client

[arrow-float32-filter](bug-arrow-float32-filter.md),
[async-queue-paused-node](bug-async-queue-paused-node.md),
[aware-datetimes-compared-as-text](bug-aware-datetimes-compared-as-text.md),
[batch-filter-iterator](bug-batch-filter-iterator.md),
[copied-write-session](bug-copied-write-session.md),
[dates-in-large-upserts](bug-dates-in-large-upserts.md),
[filter-table-operand](bug-filter-table-operand.md),
[memory-snapshot-drops-writes](bug-memory-snapshot-drops-writes.md),
[write-without-nonce-is-dropped](bug-write-without-nonce-is-dropped.md),
[retry-reports-later-version](bug-retry-reports-later-version.md),
[python-cleartext-api-key](bug-python-cleartext-api-key.md),
[python-columns-change-values](bug-python-columns-change-values.md),
[python-decimal-fraction](bug-python-decimal-fraction.md),
[python-enum-flags](bug-python-enum-flags.md),
[python-hidden-nulls](bug-python-hidden-nulls.md),
[python-idle-connections](bug-python-idle-connections.md),
[python-search-argument-ranges](bug-python-search-argument-ranges.md),
[python-search-argument-types](bug-python-search-argument-types.md),
[python-slow-uplink](bug-python-slow-uplink.md),
[python-time-loses-leading-zero](bug-python-time-loses-leading-zero.md),
[python-upserts-slow-uplink](bug-python-upserts-slow-uplink.md),
[discovery-reaches-another-cluster](bug-discovery-reaches-another-cluster.md),
[python-write-during-pandas-import](bug-python-write-during-pandas-import.md),
[released-client-keeps-forgotten-session](bug-released-client-keeps-forgotten-session.md),
[reused-pid-write-session](bug-reused-pid-write-session.md),
[session-after-refused-connection](bug-session-after-refused-connection.md),
[truncated-response-outcome](bug-truncated-response-outcome.md),
[whole-float32-is-shortened](bug-whole-float32-is-shortened.md),
[widened-float32-filter](bug-widened-float32-filter.md)

### Imports

[continued-import-fails-beside-later-import](bug-continued-import-fails-beside-later-import.md),
[drain-ignores-import-files](bug-drain-ignores-import-files.md),
[earlier-import-overwrites-later-import](bug-earlier-import-overwrites-later-import.md),
[empty-id-column-overwrites-rows](bug-empty-id-column-overwrites-rows.md),
[glob-order-paired-with-lettered-shards](bug-glob-order-paired-with-lettered-shards.md),
[hdf5-ids-in-another-group](bug-hdf5-ids-in-another-group.md),
[hdf5-reads-unchecked-source](bug-hdf5-reads-unchecked-source.md),
[hdf5-sources-imported-twice](bug-hdf5-sources-imported-twice.md),
[hdf5-unopened-sources-become-zeros](bug-hdf5-unopened-sources-become-zeros.md),
[import-fills-one-disk](bug-import-fills-one-disk.md),
[import-reads-quadratic-pieces](bug-import-reads-quadratic-pieces.md),
[import-closed-stderr](bug-import-closed-stderr.md),
[import-codes-across-shards](bug-import-codes-across-shards.md),
[import-csv-block-boundary](bug-import-csv-block-boundary.md),
[import-csv-quotes](bug-import-csv-quotes.md),
[import-dotted-numbers](bug-import-dotted-numbers.md),
[import-emptiness-check-not-atomic](bug-import-emptiness-check-not-atomic.md),
[import-takes-restoring-collection-for-empty](bug-import-takes-restoring-collection-for-empty.md),
[import-first-id-skips-order-check](bug-import-first-id-skips-order-check.md),
[import-forgotten-job](bug-import-forgotten-job.md),
[import-garbles-utf16](bug-import-garbles-utf16.md),
[import-hdf5-fill-values](bug-import-hdf5-fill-values.md),
[import-into-new-collection-undoes-writes](bug-import-into-new-collection-undoes-writes.md),
[import-invalid-cell-makes-keyword](bug-import-invalid-cell-makes-keyword.md),
[import-json-integers](bug-import-json-integers.md),
[import-linked-partition](bug-import-linked-partition.md),
[import-long-decimals](bug-import-long-decimals.md),
[import-misreads-times-and-numbers](bug-import-misreads-times-and-numbers.md),
[import-missing-shard](bug-import-missing-shard.md),
[import-old-state-file](bug-import-old-state-file.md),
[import-of-extended-export](bug-import-of-extended-export.md),
[import-ordinary-exports](bug-import-ordinary-exports.md),
[import-pairing-regressions](bug-import-pairing-regressions.md),
[import-part-size](bug-import-part-size.md),
[import-partition-keys](bug-import-partition-keys.md),
[import-put-has-no-session](bug-import-put-has-no-session.md),
[import-repeated-files](bug-import-repeated-files.md),
[import-repeats-while-node-is-down](bug-import-repeats-while-node-is-down.md),
[import-replaced-shard](bug-import-replaced-shard.md),
[import-resumed-options](bug-import-resumed-options.md),
[import-rounds-long-decimal-integer](bug-import-rounds-long-decimal-integer.md),
[import-savetxt-header](bug-import-savetxt-header.md),
[import-shared-state-file](bug-import-shared-state-file.md),
[import-shifts-spark-timestamps](bug-import-shifts-spark-timestamps.md),
[import-space-separated-csv](bug-import-space-separated-csv.md),
[import-stale-range-index](bug-import-stale-range-index.md),
[import-stores-period-as-ordinal](bug-import-stores-period-as-ordinal.md),
[import-times-and-units-become-keywords](bug-import-times-and-units-become-keywords.md),
[imports-share-a-job](bug-imports-share-a-job.md),
[model-switch-loses-writes](bug-model-switch-loses-writes.md),
[repeated-import-undoes-deletes](bug-repeated-import-undoes-deletes.md),
[import-interrupted-before-upload](bug-import-interrupted-before-upload.md),
[retried-import-leaves-open-job](bug-retried-import-leaves-open-job.md),
[connectors-choose-among-inputs](bug-connectors-choose-among-inputs.md),
[import-table-partitions](bug-import-table-partitions.md),
[import-text-types](bug-import-text-types.md),
[import-transposed-shards](bug-import-transposed-shards.md),
[import-uploads-to-stalled-disk](bug-import-uploads-to-stalled-disk.md),
[import-vector-file-columns](bug-import-vector-file-columns.md),
[import-widened-integers](bug-import-widened-integers.md),
[json-lines-shard-takes-stale-attribute](bug-json-lines-shard-takes-stale-attribute.md),
[killed-import-blocks-drain](bug-killed-import-blocks-drain.md),
[metadata-column-named-as-vectors](bug-metadata-column-named-as-vectors.md),
[native-import-id-files](bug-native-import-id-files.md),
[native-import-replaced-files](bug-native-import-replaced-files.md),
[native-import-silent-node](bug-native-import-silent-node.md),
[native-import-slow-uplink](bug-native-import-slow-uplink.md),
[other-id-column-skips-order-check](bug-other-id-column-skips-order-check.md),
[partition-key-overrides-vector-file](bug-partition-key-overrides-vector-file.md),
[repeated-attributes-option-drops-columns](bug-repeated-attributes-option-drops-columns.md),
[resumed-import-reports-hidden-rows](bug-resumed-import-reports-hidden-rows.md),
[shards-differ-in-word-order](bug-shards-differ-in-word-order.md),
[single-snapshot-after-import-part](bug-single-snapshot-after-import-part.md),
[spill-skips-replay-check](bug-spill-skips-replay-check.md),
[updates-fail-long-import](bug-updates-fail-long-import.md),
[tensor-column-is-passed-over](bug-tensor-column-is-passed-over.md),
[slow-worker-delays-import](bug-slow-worker-delays-import.md),
[uploading-imports-block-jobs](bug-uploading-imports-block-jobs.md)

### Recall and search results

[absent-rows-unnoticed](bug-absent-rows-unnoticed.md),
[audits-raise-sufficient-level](bug-audits-raise-sufficient-level.md),
[broad-filter-probes-most-lists](bug-broad-filter-probes-most-lists.md),
[central-queries-miss-recall](bug-central-queries-miss-recall.md),
[central-region-without-direction](bug-central-region-without-direction.md),
[central-rows-are-not-calibrated](bug-central-rows-are-not-calibrated.md),
[codes-discard-neighbors](bug-codes-discard-neighbors.md),
[dense-category-takes-permitted-miss](bug-dense-category-takes-permitted-miss.md),
[dot-recall-falls-in-retraining](bug-dot-recall-falls-in-retraining.md),
[dropped-neighbors-go-unnoticed](bug-dropped-neighbors-go-unnoticed.md),
[drift-within-lists](bug-drift-within-lists.md),
[easy-classes-delay-audits](bug-easy-classes-delay-audits.md),
[emptied-lists-mislead-probe-rule](bug-emptied-lists-mislead-probe-rule.md),
[filter-drops-margin-of-small-k](bug-filter-drops-margin-of-small-k.md),
[higher-target-keeps-old-levels](bug-higher-target-keeps-old-levels.md),
[k-divided-by-model-rows](bug-k-divided-by-model-rows.md),
[large-k-in-few-dimensions](bug-large-k-in-few-dimensions.md),
[large-list-hides-late-hits](bug-large-list-hides-late-hits.md),
[large-rows-break-selection](bug-large-rows-break-selection.md),
[least-margin-underprobes-dense-category](bug-least-margin-underprobes-dense-category.md),
[long-category-hides-promotions](bug-long-category-hides-promotions.md),
[explicit-nprobe-loses-sparse-rows](bug-explicit-nprobe-loses-sparse-rows.md),
[long-row-hides-promotions](bug-long-row-hides-promotions.md),
[long-rows-before-calibration](bug-long-rows-before-calibration.md),
[mass-delete-misses-recall](bug-mass-delete-misses-recall.md),
[mean-of-few-rows-scans-all-lists](bug-mean-of-few-rows-scans-all-lists.md),
[measured-recall-shares-quantization-loss](bug-measured-recall-shares-quantization-loss.md),
[miss-factor-outlasts-cause](bug-miss-factor-outlasts-cause.md),
[overload-raises-effort-level](bug-overload-raises-effort-level.md),
[retraining-keeps-two-model-levels](bug-retraining-keeps-two-model-levels.md),
[retraining-loses-list-limit](bug-retraining-loses-list-limit.md),
[partial-page-omits-live-rows](bug-partial-page-omits-live-rows.md),
[partial-result-omits-unnamed-segments](bug-partial-result-omits-unnamed-segments.md),
[raised-level-changes-query-class](bug-raised-level-changes-query-class.md),
[recall-fails-across-cut-link](bug-recall-fails-across-cut-link.md),
[recall-falls-after-training-commit](bug-recall-falls-after-training-commit.md),
[removed-neighbors-in-large-collections](bug-removed-neighbors-in-large-collections.md),
[replaced-category-misses-recall](bug-replaced-category-misses-recall.md),
[search-by-id-exceeds-tail-k](bug-search-by-id-exceeds-tail-k.md),
[search-misses-only-stored-view](bug-search-misses-only-stored-view.md),
[search-options-miss-recall](bug-search-options-miss-recall.md),
[short-queries-miss-recall](bug-short-queries-miss-recall.md),
[small-collection-skips-lists](bug-small-collection-skips-lists.md),
[small-k-misses-first-hits](bug-small-k-misses-first-hits.md),
[stray-rows-end-search](bug-stray-rows-end-search.md),
[two-topic-rows-miss-target](bug-two-topic-rows-miss-target.md)

### Forced recovery and clones

[clone-outlasts-lineage](bug-clone-outlasts-lineage.md),
[discarded-state-enters-recovered-log](bug-discarded-state-enters-recovered-log.md),
[diverged-log-is-accepted](bug-diverged-log-is-accepted.md),
[empty-etcd-accepts-foreign-catalog](bug-empty-etcd-accepts-foreign-catalog.md),
[fenced-replicas-serve-again](bug-fenced-replicas-serve-again.md),
[forced-recovery-ignores-live-nodes](bug-forced-recovery-ignores-live-nodes.md),
[forced-recovery-kept-version](bug-forced-recovery-kept-version.md),
[forced-recovery-zones](bug-forced-recovery-zones.md),
[foreign-catalog-drops-collection](bug-foreign-catalog-drops-collection.md),
[foreign-directory-is-accepted](bug-foreign-directory-is-accepted.md),
[forks-and-missed-drops-delete-files](bug-forks-and-missed-drops-delete-files.md),
[old-quorum-survives-recovery](bug-old-quorum-survives-recovery.md),
[overlapping-recoveries-supersede-each-other](bug-overlapping-recoveries-supersede-each-other.md),
[recovery-discards-moved-segment](bug-recovery-discards-moved-segment.md),
[recovery-discards-replaced-segment](bug-recovery-discards-replaced-segment.md),
[clock-jump-expires-quarantine](bug-clock-jump-expires-quarantine.md),
[recovery-deletes-stale-log](bug-recovery-deletes-stale-log.md),
[history-record-lags-files](bug-history-record-lags-files.md),
[salvage-uses-first-log](bug-salvage-uses-first-log.md),
[recovery-empties-intact-workers](bug-recovery-empties-intact-workers.md),
[cut-off-leader-suspends-replica](bug-cut-off-leader-suspends-replica.md),
[retried-recover-hides-discarded-data](bug-retried-recover-hides-discarded-data.md),
[returning-nodes-drop-recovered-collection](bug-returning-nodes-drop-recovered-collection.md),
[returning-nodes-undo-forced-recovery](bug-returning-nodes-undo-forced-recovery.md),
[row-count-keeps-discarded-deletes](bug-row-count-keeps-discarded-deletes.md),
[stale-recovery-target](bug-stale-recovery-target.md),
[two-cloned-logs](bug-two-cloned-logs.md)

### etcd and the catalog

[abandoned-etcd-directories-fill-disk](bug-abandoned-etcd-directories-fill-disk.md),
[catalog-change-applies-twice](bug-catalog-change-applies-twice.md),
[catalog-change-not-durable](bug-catalog-change-not-durable.md),
[catalog-quorum-membership](bug-catalog-quorum-membership.md),
[catalog-review-withholds-real-drops](bug-catalog-review-withholds-real-drops.md),
[corrupt-member-blocks-moved-etcd](bug-corrupt-member-blocks-moved-etcd.md),
[drain-ends-before-voter-change](bug-drain-ends-before-voter-change.md),
[drained-leader-without-etcd](bug-drained-leader-without-etcd.md),
[erased-voter-denies-collection](bug-erased-voter-denies-collection.md),
[etcd-checks-block-joins](bug-etcd-checks-block-joins.md),
[etcd-disk-faults-are-not-noticed](bug-etcd-disk-faults-are-not-noticed.md),
[etcd-grows-and-revokes-leases](bug-etcd-grows-and-revokes-leases.md),
[up-erases-unreadable-etcd-logs](bug-up-erases-unreadable-etcd-logs.md),
[etcd-outage-opens-many-connections](bug-etcd-outage-opens-many-connections.md),
[etcd-restart-and-lost-disk](bug-etcd-restart-and-lost-disk.md),
[etcd-rollback-reverts-drain-state](bug-etcd-rollback-reverts-drain-state.md),
[etcd-stays-down-after-full-disks](bug-etcd-stays-down-after-full-disks.md),
[failed-removal-keeps-dropped-log](bug-failed-removal-keeps-dropped-log.md),
[flipped-etcd-bit-drops-collection](bug-flipped-etcd-bit-drops-collection.md),
[flipped-index-freezes-etcd-member](bug-flipped-index-freezes-etcd-member.md),
[former-majority-denies-collection](bug-former-majority-denies-collection.md),
[gradual-shutdown-shrinks-voters](bug-gradual-shutdown-shrinks-voters.md),
[large-write-blocks-drop](bug-large-write-blocks-drop.md),
[log-stalls-after-emptied-etcd](bug-log-stalls-after-emptied-etcd.md),
[missing-name-overloads-etcd](bug-missing-name-overloads-etcd.md),
[new-etcd-member-fills-disk](bug-new-etcd-member-fills-disk.md),
[older-etcd-directory-outranks-forced-restart](bug-older-etcd-directory-outranks-forced-restart.md),
[paused-node-trusts-older-etcd](bug-paused-node-trusts-older-etcd.md),
[ready-on-emptied-etcd](bug-ready-on-emptied-etcd.md),
[ready-with-two-etcd-members](bug-ready-with-two-etcd-members.md),
[refused-etcd-log-hides-exclusion](bug-refused-etcd-log-hides-exclusion.md),
[restart-during-etcd-outage](bug-restart-during-etcd-outage.md),
[restored-etcd-stops-nodes](bug-restored-etcd-stops-nodes.md),
[returning-etcd-members-form-second-cluster](bug-returning-etcd-members-form-second-cluster.md),
[returning-forced-member-rolls-back-etcd](bug-returning-forced-member-rolls-back-etcd.md),
[returning-node-keeps-dropped-files](bug-returning-node-keeps-dropped-files.md),
[rollback-revives-creation-session](bug-rollback-revives-creation-session.md),
[rolled-back-etcd-starts-empty-log](bug-rolled-back-etcd-starts-empty-log.md),
[rolling-update-stops-second-pod](bug-rolling-update-stops-second-pod.md),
[silent-etcd-member-excluded-late](bug-silent-etcd-member-excluded-late.md),
[slow-etcd-blocks-elections](bug-slow-etcd-blocks-elections.md),
[stale-consent-forks-etcd](bug-stale-consent-forks-etcd.md),
[stale-etcd-read-denies-collection](bug-stale-etcd-read-denies-collection.md),
[stale-node-acknowledges-drop](bug-stale-node-acknowledges-drop.md),
[start-of-400-nodes](bug-start-of-400-nodes.md),
[suspended-node-trusts-older-etcd](bug-suspended-node-trusts-older-etcd.md),
[truncated-etcd-value](bug-truncated-etcd-value.md),
[unchecked-etcd-values](bug-unchecked-etcd-values.md),
[undetected-local-etcd-member](bug-undetected-local-etcd-member.md)

### Disks and corruption

[checkpoint-with-unknown-attribute-type](bug-checkpoint-with-unknown-attribute-type.md),
[checksums-do-not-identify-their-file](bug-checksums-do-not-identify-their-file.md),
[corrupt-segment-blocks-repair](bug-corrupt-segment-blocks-repair.md),
[corrupt-segment-hides-intact-segments](bug-corrupt-segment-hides-intact-segments.md),
[deletes-free-no-space-on-full-disk](bug-deletes-free-no-space-on-full-disk.md),
[descriptor-limit-reported-as-corruption](bug-descriptor-limit-reported-as-corruption.md),
[directory-sync-after-failure](bug-directory-sync-after-failure.md),
[empty-segment-stays-on-full-disks](bug-empty-segment-stays-on-full-disks.md),
[failed-copies-look-healthy](bug-failed-copies-look-healthy.md),
[failed-log-disk-is-not-detected](bug-failed-log-disk-is-not-detected.md),
[failing-disk-is-never-replaced](bug-failing-disk-is-never-replaced.md),
[foreign-log-bytes-are-served](bug-foreign-log-bytes-are-served.md),
[full-disk-exclusion-stops-collection](bug-full-disk-exclusion-stops-collection.md),
[full-disk-never-collects-garbage](bug-full-disk-never-collects-garbage.md),
[full-disk-stops-folds](bug-full-disk-stops-folds.md),
[jobs-and-repair-fill-disks](bug-jobs-and-repair-fill-disks.md),
[large-filter-waits-for-disk](bug-large-filter-waits-for-disk.md),
[overwritten-log-file](bug-overwritten-log-file.md),
[record-checksum-errors-cancel](bug-record-checksum-errors-cancel.md),
[removed-directory-loses-lock](bug-removed-directory-loses-lock.md),
[row-changes-after-verification](bug-row-changes-after-verification.md),
[salvage-misses-unreviewed-directory](bug-salvage-misses-unreviewed-directory.md),
[salvage-omits-corrupt-log-end](bug-salvage-omits-corrupt-log-end.md),
[scrub-reads-page-cache](bug-scrub-reads-page-cache.md),
[unreadable-log-file-blocks-node](bug-unreadable-log-file-blocks-node.md),
[unverified-copy-is-confirmed](bug-unverified-copy-is-confirmed.md),
[zero-scrub-period-hangs-node](bug-zero-scrub-period-hangs-node.md)

### Readiness

[ready-while-another-node-is-down](bug-ready-while-another-node-is-down.md),
[readiness-names-collections](bug-readiness-names-collections.md),
[concurrent-creations-fail-readiness](bug-concurrent-creations-fail-readiness.md),
[creation-fails-readiness](bug-creation-fails-readiness.md),
[exclusions-make-all-nodes-unready](bug-exclusions-make-all-nodes-unready.md),
[parallel-restart-checks-fail](bug-parallel-restart-checks-fail.md),
[partitioned-worker-stays-ready](bug-partitioned-worker-stays-ready.md),
[ready-before-catch-up](bug-ready-before-catch-up.md),
[ready-before-joining-new-log](bug-ready-before-joining-new-log.md),
[ready-before-replacement-is-stored](bug-ready-before-replacement-is-stored.md),
[ready-ignores-etcd-without-local-member](bug-ready-ignores-etcd-without-local-member.md),
[ready-with-stale-host-name](bug-ready-with-stale-host-name.md),
[repeated-up-skips-readiness](bug-repeated-up-skips-readiness.md),
[uncallable-worker-stays-ready](bug-uncallable-worker-stays-ready.md)

### The log

[checkpoint-removed-twice](bug-checkpoint-removed-twice.md),
[checkpoint-transfers-never-finish](bug-checkpoint-transfers-never-finish.md),
[equal-address-admits-second-process](bug-equal-address-admits-second-process.md),
[former-process-evicts-replacement](bug-former-process-evicts-replacement.md),
[hung-log-read-keeps-controller](bug-hung-log-read-keeps-controller.md),
[hung-replica-is-never-excluded](bug-hung-replica-is-never-excluded.md),
[interrupted-up-leaves-process](bug-interrupted-up-leaves-process.md),
[log-entries-exceed-budget](bug-log-entries-exceed-budget.md),
[log-placed-on-removed-nodes](bug-log-placed-on-removed-nodes.md),
[log-shrinks-after-refusal](bug-log-shrinks-after-refusal.md),
[many-coordinators-overload-workers](bug-many-coordinators-overload-workers.md),
[many-elections-never-finish](bug-many-elections-never-finish.md),
[moved-log-restarts-empty](bug-moved-log-restarts-empty.md),
[node-without-log-stalls-jobs](bug-node-without-log-stalls-jobs.md),
[no-candidate-has-all-logs](bug-no-candidate-has-all-logs.md),
[rollback-check-during-load](bug-rollback-check-during-load.md),
[slow-replica-is-readmitted](bug-slow-replica-is-readmitted.md),
[stale-read-confirms-deposed-leader](bug-stale-read-confirms-deposed-leader.md),
[two-rolled-back-replicas](bug-two-rolled-back-replicas.md),
[two-running-replicas-do-not-serve](bug-two-running-replicas-do-not-serve.md),
[uncallable-leader-stops-writes](bug-uncallable-leader-stops-writes.md),
[unwritable-replica-counts](bug-unwritable-replica-counts.md)

### Drains and maintenance

[calibration-retains-history](bug-calibration-retains-history.md),
[hung-data-file-stalls-folds](bug-hung-data-file-stalls-folds.md),
[urgent-fold-exceeds-disk](bug-urgent-fold-exceeds-disk.md),
[unreachable-segment-stops-filter-writes](bug-unreachable-segment-stops-filter-writes.md),
[applied-request-refused-after-drain](bug-applied-request-refused-after-drain.md),
[commit-on-departed-holders](bug-commit-on-departed-holders.md),
[absent-worker-refuses-writes](bug-absent-worker-refuses-writes.md),
[cut-link-fails-imports](bug-cut-link-fails-imports.md),
[cut-link-to-controller-stops-jobs](bug-cut-link-to-controller-stops-jobs.md),
[outages-add-up](bug-outages-add-up.md),
[part-with-one-copy](bug-part-with-one-copy.md),
[read-errors-fail-import](bug-read-errors-fail-import.md),
[unrestorable-copy](bug-unrestorable-copy.md),
[drain-leaves-too-few-nodes](bug-drain-leaves-too-few-nodes.md),
[drain-races-with-replication-factor](bug-drain-races-with-replication-factor.md),
[expired-job-gets-404](bug-expired-job-gets-404.md),
[fetch-retries-a-silent-node-first](bug-fetch-retries-a-silent-node-first.md),
[fixed-timeouts-stop-maintenance](bug-fixed-timeouts-stop-maintenance.md),
[jobs-starve-repair-and-flushes](bug-jobs-starve-repair-and-flushes.md),
[moved-record-file-is-never-removed](bug-moved-record-file-is-never-removed.md),
[new-workers-stay-empty](bug-new-workers-stay-empty.md),
[record-copies-share-a-zone](bug-record-copies-share-a-zone.md),
[resumed-retraining-replaces-centroids](bug-resumed-retraining-replaces-centroids.md),
[retraining-replaces-supplied-centroids](bug-retraining-replaces-supplied-centroids.md),
[second-full-compaction-rewrites](bug-second-full-compaction-rewrites.md),
[short-absence-rewrites-collection](bug-short-absence-rewrites-collection.md),
[central-headroom-cancelled](bug-central-headroom-cancelled.md),
[placeholder-model-stays](bug-placeholder-model-stays.md),
[large-training-uses-few-workers](bug-large-training-uses-few-workers.md),
[shuffle-triggers-retraining](bug-shuffle-triggers-retraining.md),
[training-fails-under-many-changes](bug-training-fails-under-many-changes.md),
[waiting-drain-undoes-activate](bug-waiting-drain-undoes-activate.md)

### Overload and latency

[admission-ignores-lookups](bug-admission-ignores-lookups.md),
[overload-ends-grpc-streams](bug-overload-ends-grpc-streams.md),
[added-workers-change-hits](bug-added-workers-change-hits.md),
[filters-block-nodes](bug-filters-block-nodes.md),
[batch-with-attributes-refuses-searches](bug-batch-with-attributes-refuses-searches.md),
[cheap-filter-is-refused](bug-cheap-filter-is-refused.md),
[console-shows-earlier-search](bug-console-shows-earlier-search.md),
[export-is-quadratic](bug-export-is-quadratic.md),
[folds-exceed-memory-budget](bug-folds-exceed-memory-budget.md),
[running-fold-is-unbounded](bug-running-fold-is-unbounded.md),
[grpc-arrays-exceed-memory](bug-grpc-arrays-exceed-memory.md),
[identical-rows-stall-searches](bug-identical-rows-stall-searches.md),
[large-upsert-needs-segments](bug-large-upsert-needs-segments.md),
[measurements-time-out](bug-measurements-time-out.md),
[memory-refusal-precedes-fold](bug-memory-refusal-precedes-fold.md),
[overlays-block-query-threads](bug-overlays-block-query-threads.md),
[overwrites-exceed-memory-budget](bug-overwrites-exceed-memory-budget.md),
[probes-refused-at-connection-limit](bug-probes-refused-at-connection-limit.md),
[refused-channel-stays-refused](bug-refused-channel-stays-refused.md),
[recall-measurement-blocks-searches](bug-recall-measurement-blocks-searches.md),
[retraining-overloads-searches](bug-retraining-overloads-searches.md),
[search-memory-ignores-attributes](bug-search-memory-ignores-attributes.md),
[search-waits-behind-large-bodies](bug-search-waits-behind-large-bodies.md),
[shared-array-expands-per-row](bug-shared-array-expands-per-row.md),
[silent-holders-delay-batched-searches](bug-silent-holders-delay-batched-searches.md),
[slow-reader-is-disconnected](bug-slow-reader-is-disconnected.md),
[small-calibrations-delay-searches](bug-small-calibrations-delay-searches.md),
[tail-reads-lack-admission](bug-tail-reads-lack-admission.md),
[tails-refuse-or-exceed-budget](bug-tails-refuse-or-exceed-budget.md),
[untrained-tails-exceed-budget](bug-untrained-tails-exceed-budget.md),
[untrained-tails-refuse-upserts](bug-untrained-tails-refuse-upserts.md),
[updated-arrays-block-query-threads](bug-updated-arrays-block-query-threads.md),
[updates-exceed-memory-budget](bug-updates-exceed-memory-budget.md)

### Other

[abort-above-1024-cpus](bug-abort-above-1024-cpus.md),
[alias-follows-recreated-collection](bug-alias-follows-recreated-collection.md),
[alias-is-reported-as-healthy](bug-alias-is-reported-as-healthy.md),
[alias-of-dropped-collection-is-ready](bug-alias-of-dropped-collection-is-ready.md),
[alias-switch-fails-job-of-limited-key](bug-alias-switch-fails-job-of-limited-key.md),
[avx2-without-f16c](bug-avx2-without-f16c.md),
[certificate-keeps-final-dot](bug-certificate-keeps-final-dot.md),
[clients-give-up-in-lost-zone](bug-clients-give-up-in-lost-zone.md),
[command-sends-key-in-cleartext](bug-command-sends-key-in-cleartext.md),
[command-stops-at-invalid-certificate](bug-command-stops-at-invalid-certificate.md),
[commands-ignore-failed-output](bug-commands-ignore-failed-output.md),
[commands-silent-endpoint](bug-commands-silent-endpoint.md),
[concurrent-first-writes](bug-concurrent-first-writes.md),
[cross-site-requests](bug-cross-site-requests.md),
[dashboard-is-empty-with-limited-key](bug-dashboard-is-empty-with-limited-key.md),
[delayed-attempt-reverts-later-change](bug-delayed-attempt-reverts-later-change.md),
[down-ignores-renamed-directory](bug-down-ignores-renamed-directory.md),
[export-replays-from-later-settings](bug-export-replays-from-later-settings.md),
[false-outcomes-through-aliases](bug-false-outcomes-through-aliases.md),
[fraction-in-integer-attribute](bug-fraction-in-integer-attribute.md),
[grpc-absent-sequence-number](bug-grpc-absent-sequence-number.md),
[key-file-edits](bug-key-file-edits.md),
[keyless-clients-displace-others](bug-keyless-clients-displace-others.md),
[lagging-node-answers-400](bug-lagging-node-answers-400.md),
[long-trailer-aborts-node](bug-long-trailer-aborts-node.md),
[lost-routing-model](bug-lost-routing-model.md),
[new-host-accepts-revoked-key](bug-new-host-accepts-revoked-key.md),
[non-utf8-zone-hides-node](bug-non-utf8-zone-hides-node.md),
[outage-test-kills-members-in-turn](bug-outage-test-kills-members-in-turn.md),
[printed-distance-is-no-cursor](bug-printed-distance-is-no-cursor.md),
[resolver-state-leaks-at-exit](bug-resolver-state-leaks-at-exit.md),
[retry-acts-on-recreated-collection](bug-retry-acts-on-recreated-collection.md),
[reused-alias-name-reaches-jobs](bug-reused-alias-name-reaches-jobs.md),
[silent-first-address](bug-silent-first-address.md),
[simulation-seeds-stall](bug-simulation-seeds-stall.md),
[split-read-mixes-aliased-collections](bug-split-read-mixes-aliased-collections.md),
[stride-stays-in-interleaved-zone](bug-stride-stays-in-interleaved-zone.md),
[target-change-misses-recall](bug-target-change-misses-recall.md),
[tls-absolute-host-names](bug-tls-absolute-host-names.md),
[up-waits-for-exited-etcd-member](bug-up-waits-for-exited-etcd-member.md)
