# The tests of each promise

This index is of commit `dc660c7`. [The manual](../docs/guarantees.md) states the current guarantees, and later journal entries name their own tests.

## Promises and their tests

The README's [known issues](../README.md#known-issues) are the exceptions.

A name in capitals is a check of the [fault suite](#fault-suite). `test_*` names are in `tests/`, and the others are C++
tests of the production classes in the simulation.

| Promise | Checked by |
|---|---|
| A write is acknowledged only after `fsync` on two nodes, and is never lost. | `DURABILITY`, `test_write_is_not_acknowledged_by_one_node_alone`, `LogSimulationTest` |
| A read sent after the acknowledgment, to any node, sees the write. | `DURABILITY`, `test_acknowledged_write_is_visible_at_once_on_every_node`, `ClusterSimulationTest` |
| A write applies at most once, among all retries of its session. | `DURABILITY`, `DELETION`, `test_retried_write_does_not_undo_a_later_delete` |
| A session never answers 400 for a write that it applied. | `NeverCallsAnAppliedWriteNotAppliedUnderAnyLimits`, `test_expired_session_acknowledges_a_retry_and_refuses_a_new_write` |
| A request, session or job belongs to one collection, also across its drop and recreation. | `IncarnationSimulationTest`, `test_write_applies_to_at_most_one_collection_and_never_after_4xx`, `test_batches_of_one_call_do_not_continue_in_a_recreated_collection` |
| A retried drop spares a recreated collection, and a delayed creation does not outlive a drop. | `test_retried_drop_spares_a_recreated_collection`, `test_repeated_delete_succeeds_and_keeps_a_recreated_collection`, `DelayedCreationDoesNotRecreateADroppedCollection` |
| An upsert, delete or import that follows the creation of an import's job wins over that import. | `DELETION`, `DURABILITY`, `ImportRankTest`, `RandomImportRankTest`, `test_writes_after_the_creation_of_the_job_win` |
| An abandoned upload fails no write. An import past its limits, or without its record, fails and publishes nothing. | `AbandonedUploadFailsNoWriteAndFailsAtTheFileLimit`, `ImportThatFillsTheHistoryFailsInsteadOfTheWrite`, `FailsWithoutPublishingIfEveryCopyOfItsRecordIsLost` |
| Every checkpoint fits in 2 GiB, and log files are removed only after it has loaded. | `CheckpointTest`, `DefaultLimitsKeepEveryCheckpointSerializable`, `CheckpointStaysWithinItsBoundWhenAllTablesAreFull` |
| A full change history refuses writes with 429. The cluster trims it while each segment has a live holder and `replication_factor` workers are live. | `HistoryLimitTest` |
| A deleted row never reappears. | `DELETION`, `test_rows_deleted_before_and_during_compaction_stay_deleted` |
| A write or import is visible whole or not at all. | `ATOMICITY`, `test_replacing_import_is_seen_whole_or_not_at_all` |
| A write answered 4xx and a failed import change nothing. | `REJECTION`, `test_api_errors.py` |
| A query or batch uses one snapshot. | `SNAPSHOT`, `test_paused_query_finishes_on_one_snapshot`, `FinishesOnOneSnapshotWhenPausedBetweenPhases` |
| A long read finishes beside writes, and a paused coordinator's snapshot expires. | `LongReadTest`, `SnapshotLeasesTest` |
| Each row appears once, across flushes, merges, imports and training. | `ORDER`, `COMPLETENESS`, `ROW_COUNT`, `test_each_row_appears_once_during_flush_merge_and_training` |
| A complete result depends only on the snapshot and the request. | `DETERMINISM`, `test_scalar_and_avx2_kernels_give_equal_bits`, `EarlySearchTest` |
| Routing is shared only if all fingerprints match, and then equals per-segment routing. | `ROUTING`, `DETERMINISM`, `test_routing.py` |
| Distances are float64, hits are ordered by (distance, ID), and the tail is exact. | `VALUES`, `ORDER`, `test_tail.py` |
| A result that lacks a segment is refused, or is `partial` on request and names the segment. | `COMPLETENESS`, `PARTIAL_RESULTS`, `test_search_is_refused_or_partial_when_all_holders_are_paused`, `PartialSearchRunsItsLaterRoundsOnTheOtherSegments` |
| A node sends its result or refusal by `timeout_ms`. | [`DEADLINE`](#late-responses) |
| A node that is behind answers 503, never 400, 404 or an empty result. | `STATUS`, `COMPLETENESS`, `NodeThatMissedARecreationDoesNotCallValidRequestsInvalid` |
| Reads and writes continue while any one node is down. | `PROGRESS`, `test_one_paused_node_changes_no_answer` |
| Without etcd, reads continue, and so do writes while the log leader lives, as long as a majority of the voters is reachable. | `PROGRESS`, `RecoveryFenceTest`, `test_searches_and_writes_continue_without_etcd` |
| A resumed leader or controller is fenced. | The `pauses` and `combinations` schedules, `FencesDeposedLeadersUnderRandomFaults`, `ControllerFenceSimulationTest` |
| A replaced process counts in no commit, election, read or recovery, and exits. | The `identity` schedule, `FencesReplacedProcesses`, `LogInstancesTest`, `CommitCountsNoFileOfAReplacedProcess`, `test_replaced_process_forms_no_quorum_and_exits` |
| A node ID has one ready process, and a refused process changes no catalog. | `RefusesSecondProcessOfALiveNode`, `test_second_process_of_a_running_node_is_refused`, `test_refused_process_of_a_clone_drops_no_collection` |
| Two log replicas or etcd members restart without an excluded third. | `RemainingPairSurvivesRestartsOfEitherAndOfBoth`, `test_two_machines_restart_without_the_excluded_one` |
| They do so only if both disks hold the same exclusion, or one of the two has kept running. | `PairWaitsIfItsDisksHoldDifferentExclusions`, `PairWaitsIfBothRestartAndOneHasAnEmptyDisk`, `RetainsEntriesWhenADiskIsDamagedAroundAnExclusion`, `test_older_disk_with_a_revoked_exclusion_waits_for_the_third_member` |
| Writes and maintenance continue across any one cut link. | `CutLinkTest`, `HoldersImportWithoutALinkToEachOther`, `test_both_ends_of_a_cut_link_write`, `ClusterSimulationTest` |
| With three [zones](catalog-rules.md#zones), the loss of one loses no data and stops no collection. Copies that share a zone move apart. | `ZoneSimulationTest`, `ZonePlacementTest` |
| `/readyz` means that the machine's etcd member votes. An outage of all of etcd does not change it. | `test_member_votes_whenever_its_wiped_machine_becomes_ready`, `test_readiness_follows_the_local_member_but_not_an_outage_of_etcd` |
| An etcd member at a new address replaces its predecessor. All hosts can move, or turn on TLS. | `test_member_at_a_new_address_replaces_its_predecessor`, `test_all_hosts_restart_at_new_addresses_and_then_with_tls` |
| The nodes restore a lost or rolled-back catalog, with every acknowledged creation and drop. | The `catalog` schedule, `CatalogRecoveryTest`, `test_nodes_restore_the_catalog_into_an_empty_etcd`, `test_upgraded_nodes_restore_the_catalog_into_an_empty_etcd` |
| One starting node from a clone or another cluster drops and adds no collection. | `NodeOfACloneDropsNoCollection`, `NodeOfACloneAddsNoCollection`, `NodeOfAnotherClusterAddsNoCollection` |
| An empty or new etcd accepts no single directory of another cluster before its own nodes, and a used one accepts none. | `EmptiedStoreAcceptsNoDirectoryOfAnotherCluster`, `NewClusterAcceptsNoDirectoryOfAnotherOne`, `TwoNodesOfAnotherClusterAddNoCollection` |
| A corrupt value in etcd is ignored and restored, and a stale read denies no collection. | `RepairsAFlippedBitInEachValueOfTheStore`, `EmptyNodesActOnNoCorruptEntry`, `StaleReadsOfTheStoreDenyNoCollection` |
| No node denies an acknowledged collection, and only `sivf node recover` gives up voters. | `ConfirmedCatalogIsCompleteWhileTheVotersChange`, `RefusesChangesThatAMajorityWouldMissUntilNodesAreGivenUp`, `test_nodes_that_were_given_up_deny_no_collection_on_an_emptied_etcd` |
| Dropped collections leave no keys in etcd. | `DropsLeaveNoKeysAndNoFilesOnANodeThatMissedThem`, `DeletesTheTombstonesOfTheFirstReleaseWithinABound` |
| A node or etcd member with an empty, old or corrupt disk catches up before it counts. | The `node_disks`, `etcd` and `combinations` schedules, `test_ready_node_has_repaired_its_rows_before_another_disk_is_lost`, `test_deployment.py` |
| A lost node's data is rebuilt elsewhere; a short absence by itself [moves nothing](../docs/maintenance.md). | `test_rebuilds_segments_and_log_replica_of_lost_nodes`, `test_moves_no_data_after_short_pause_or_restart` |
| A commit names only holders that are live, active and have verified the file. | `UncommittedFilesTest`, `FileTasksTest` |
| A drain ends only when the node holds no segment, published or not, no import file and no log replica. It is refused if too few live nodes would remain. | `UncommittedFilesTest`, `RemainingNodesTest` |
| A diverged or unreadable log is set aside, and never joins the cluster's. | `FileReviewTest` |
| A catalog change is acknowledged only once it survives the loss of etcd. | `AcknowledgesNoChangeThatOnlyOneNodeHasSaved`, `EmptyReplicasStartNoLogWhoseRecordIsLost` |
| Maintenance leaves the disk space that ending a job or dropping a collection needs. | `DiskSpaceTest`, `test_full_disks.py` |
| Admission counts filter clauses, attributes, tail passes and the memory of tails. A collection that cannot flush starves no other. | `CostlyRequestTest`, `TailBudgetTest` |
| Nodes of different releases never exchange a message, and a refused start changes no file. | `test_mixed_releases.py`, with the previous release's binary; `ReleaseCheckTest` |
| Jobs starve neither repair nor flushes. | `MaintenanceProgressTest` |
| After `sivf node recover`, replicas that were cut off acknowledge no write and answer no read, unless it was told that they are stopped. | `RecoveryFenceTest`, `RecoveryLeaseTest` |
| While etcd is intact, two rolled-back or cloned log replicas cause no silent loss. | `RollbackTest`, `LosesNoEntrySilentlyWhenTwoDisksAreRolledBack`, `FileReviewTest`, `test_rollback.py` |
| `sivf node recover` discards nothing that a running node has, changes no healthy log, and reports a version up to which nothing is lost. | `ForcedRecoveryTest`, `RecoveryKeepsSegmentsOfASlowHolderWithoutALease`, `RecoveryAdoptsSegmentsThatTheLostEntriesHadMoved` |
| A log replica that cannot write is excluded and not ready. One that returns is ready once it has synced what it missed. | `LogReadinessTest`, `IdleReplicaWhoseSyncsFailIsUnreadyAndThenReplaced` |
| The bytes of another file are never served, and the scrub reads the medium. | `RecordIntegrityTest`, `FileIdentityTest` |
| Corruption is never served, and the scrub repairs it. | `test_scrub_repairs_flipped_byte_that_no_query_reads`, `test_repairs_segment_files_truncated_under_a_running_node`, `FileLifecycleTest` |
| Files that vanish or change under a running node are noticed within seconds and restored. `/readyz` fails until then. | `VanishingFilesSimulationTest`, `test_vanishing_files.py`, `test_keeps_promises_when_a_disk_is_lost_after_files_vanished` |
| Readiness and repair cover the files of an import's record. | `WipedNodeIsNotReadyWithoutItsRecordFile`, `RecordFileMovesAwayFromALostNode` |
| A node with a hung disk is named, avoided and replaced. Slow disks on all nodes leave them ready; a sync of a minute counts as hung. | `test_hanging_sync.py`, `test_nodes_stay_ready_while_all_disks_are_slow` |
| Full disks and failed syncs refuse writes, keep reads going, lose nothing and recover. | `test_full_disks_refuse_writes_keep_reads_and_recover`, `test_failing_sync.py` |
| Jobs and repair continue while a worker or the controller reaches etcd but no other node. | `JobFaultTest`, `MovesSegmentsOfAnUnreachableNodeThatKeepsItsLease` |
| Where recovery could lose data, the status names what is awaited, and only `--accept-data-loss` proceeds. | `test_recovery_requires_consent`, `test_recovery_reports_what_two_lost_nodes_held`, `test_continues_with_one_log_only_with_consent` |
| Slow, oversized or malformed input stops no node, on the HTTP or the internal port. | `test_malformed_input.py`, the [fuzz targets](#fuzzing) |
| A job that is killed at any step finishes or rolls back, and leaves no files. | `JobFaultTest`, `FileLifecycleTest`, `NoSearchLacksASegmentWhoseSlowMoveIsAborted` |
| A backup equals one snapshot, and an incomplete or damaged one is never restored. | `BACKUP`, `test_backup.py`, `BackupJobTest`, `ClusterSimulationTest` |
| Overload gets 429 with `Retry-After`, and a write of an expired session is refused. | `test_limits.py` |
| At overload, large searches are refused early. One collection or size of search does not displace another. | `LargeSearchSchedulerTest`, `EstimateErrorTest`, `AdmissionControllerTest`, `test_overload_is_refused_with_retry_after_and_ends` |
| Slow readers, gets and upserts hold bounded memory, and small requests succeed beside them. | `StalledReaderDisplacesOnlyOtherLargeResponses`, `RowBudgetTest`, `MemoryBudgetTest` |
| Idle connections and a host name that times out block no other connection. | `test_idle_connections_leave_descriptors_for_files_and_new_clients`, `NewConnectionReplacesTheLongestIdleOne`, `test_name_that_times_out_delays_no_other_connection` |
| gRPC gives the results of HTTP, also in a burst, and a stream answers each request. | Every check of the extended load, `test_grpc.py`, `AnnouncedBurstIsOneBatchWithTheSameResults` |
| A silent worker delays only the queries of a batch that need it. | `SilentHoldersDelayOnlyTheQueriesThatNeedThem` |
| Adding or draining a node changes no answer, and a drain finishes. | Every check of the extended load, `DrainTest` |
| Extra copies of a hot shard and a divided tail scan change no answer. | `static_load.py`, `HotShardHasExtraCopiesThroughFlushesAndAControllerCrash`, `TailFanoutTest` |
| Predicted thresholds and reused rounds of a filtered search change no answer. | `DETERMINISM`, `PredictedThresholdsChangeNoResultUnderRandomFaults`, `test_filters.py` |
| Seed rounds, predicted thresholds and hedges change no answer on 8 to 40 nodes. | `LargeClusterSimulationTest` |
| Default searches reach `target_recall`, with any filter and `k`, also for rows unlike the trained ones. | `test_recall_suite.py`, `test_recall.py`, `test_recall_at_any_k.py`, `test_recall_of_unlike_queries.py`, `test_drift.py` and `test_queries_of_an_absent_category_reach_target_recall`, without faults |
| Quantization loses under 1% of the true neighbors in the probed lists, also among near duplicates. | `QuantizationLosesUnderOnePercentOfRecall`, `LowerBoundTest`, `bench/measure_recall.py --compare all-lists` |
| Audits of real queries restore the recall of each class of search, and the measured recall is that of all nodes' queries. | `test_recall_of_unlike_queries.py`, `MeasuredRecallTest`, `RecallPolicyTest`, `test_recall_of_filtered_searches_is_shown_on_another_node` |
| Segments of versions 1 and 2 are searched together. | `IsScannedBesideVersionOneInAnyOrder` |
| Projected codes survive rewrites and lost disks. | `static_load.py`, `test_projected_load.py` |
| An explicit `nprobe` loses under 1% of the neighbors in its lists. | `LowerBoundTest` |
| The memory of searches is bounded, whatever their `nprobe` and widening. | `SearchBatcherTest`, `test_scratch_memory_does_not_grow_with_the_tail` |
| With credentials, clients need TLS and a key, and peers need a certificate. | `test_security.py` |
| Clients without a key displace nobody, and no web page can use a cluster without keys. | `ConnectionsWithoutAKeyDisplaceOnlyEachOther`, `test_cross_site.py` |
| No key travels in cleartext by default, and a revoked key stays revoked. | `test_key_exposure.py` |
| An importer that exits with 0 has stored one version of each file, with no integer rounded and no text altered. | `test_import_values.py`, `test_file_import.py`, `file_row_reader_test.cc` |
| A collection that is being restored answers no read of rows until the restore is published or given up. | `test_backup.py` |
| The files of a superseded history stay in the [quarantine](storage-rules.md#quarantine) until an operator deletes them. Those of a missed drop stay for 7 days, or until the disk is nearly full. | `test_quarantine.py`, `QuarantineTest`, `SupersededLogTest` |
| A restore or import undoes no write to a collection that was absent when it began. Of two restores, or two imports with default IDs, one is published. | `test_backup.py`, `test_import.py`, `test_file_import.py` |
| An administrative request with a session applies once, and to no recreated collection. | `test_administrative_retries.py`, `NodeSessionTest` |
| `sivf ready` fails while etcd has no quorum, or cannot spare a member. | `test_ready_command_fails_during_an_outage_of_etcd_but_readyz_does_not`, `test_ready_command_fails_while_etcd_needs_all_its_running_members` |
| A forked process or a copy of a Python collection opens its own write session. | `test_write_outcomes.py` |
| A comment in a key file grants no access. | `test_credential_files.py`, `key_file_test.cc` |
| The Python client pairs its arguments by position, and an import its files by shard, or they are refused. | `test_containers.py`, `test_shard_discovery.py`, `shard_names_test.cc` |
| As PID 1, `sivf` ends on a signal and reaps children. Defaults follow the cgroup. | `test_container_limits.py` |
| The Kubernetes manifest's commands form a cluster and survive a rolling update. | `test_kubernetes_manifest.py`, without a container engine |
| A wrong wall clock changes no answer. | `test_wrong_clocks.py`, the run on [separate machines](fault-runs.md#separate-machines) |

## Fault suite

`tests/faults/recorder.py` sends up to 60 writes and 160 reads per second through five nodes, and stores each request and response
with its times. The load has multi-row upserts and deletes with and without sessions, retries, late replays, invalid writes, every
kind of read with and without filters, and a cycle of imports, compactions and training. Its rows fill three list-range
shards, and one schedule checks on six nodes that searches have a seed round. `checker.py` derives which writes each read may see, and
compares the read with them, by float64 brute force for exact searches. `PROGRESS` fails after an outage of 15 s that the
fault does not permit, or if a node does not return all rows at the end. `test_checker.py` shows that each check can fail.

| Schedule | Faults |
|---|---|
| `kills`, `pauses` | Of one or several nodes, the log leader or the controller; a kill of all processes |
| `node_disks`, `etcd` | A wiped, rolled-back or corrupt directory of a node or etcd member; kills and pauses of etcd |
| `partitions` | Of one node, also in one direction, and between two replicas |
| `identity` | A second process of the log leader, and a replaced follower |
| `catalog` | An empty etcd, under running nodes or while all restart |
| `combinations` | A damaged log replica beside a stale or killed one; a killed leader without etcd |

Further tests under the same load remove a running node's files before another disk is wiped, cut one link, and restart each node in turn.

```sh
scripts/test integration    # Includes one round of each schedule, with seed 1.
SIVF_FAULT_SEED=2 SIVF_FAULT_ROUNDS=10 .cache/venv/bin/python -m pytest -n 6 -rP tests/faults/test_fault_schedules.py
```

A seed fixes the faults, but not the timing of the processes. A failed test keeps its record and the nodes' logs. The full-disk
test needs permission to mount a tmpfs, and is skipped without it. A preloaded library makes `fsync` fail in the node
processes, and discards the unsynced write as Linux does.

Both programs need only NumPy, and run against any cluster while you inject the faults:

```sh
python3 tests/faults/recorder.py http://{a,b,c,d,e}:7400 --duration-s 600 --output calls.jsonl
python3 tests/faults/checker.py calls.jsonl faults.jsonl
```

Two more loads are not part of `scripts/test`. They take the same endpoints, run until SIGINT, and read `SIVF_CA_FILE` and
`SIVF_API_KEY` for `https://`.

| Program | Load |
|---|---|
| `extended_recorder.py` | That of `recorder.py`, with half of the reads and writes over gRPC, bursts with `has_successor`, drains, and backups whose restored rows `BACKUP` compares with the record. It needs `.cache/venv`, `PYTHONPATH=tests`, and `sivf` in `PATH`. |
| `static_load.py` | Searches of a 266 MiB tail, of a hot shard and of projected codes that jobs keep rewriting, each compared with brute force. Inject faults after it prints `searching`. |

`faults.jsonl` is optional and groups the outages. Each line is `{"kind": "power loss", "start": S, "end": E}`, in
`time.monotonic()` of the recorder's machine.

### Late responses

`DEADLINE` fails if a search has no response 1 s after its `timeout_ms`, while its node answers `/livez`. Under packet loss, TCP can
delay one connection for seconds while another works. If the faults affect the clients' links, therefore run a monitor on the
recorder's machine and on every server, and pass their files to the checker:

```sh
python3 tests/faults/retransmission_monitor.py --port 7400 --output retransmissions-a.jsonl
python3 tests/faults/checker.py calls.jsonl retransmissions-*.jsonl
```

The time in which a kernel awaited lost data on the search's own connection then does not count, unless the node's
`server_time_ms` shows that it was late itself. A search that gets no response is allowed only 0.5 s beyond that time and its timeout.

## Simulations

The production classes run on one thread, with simulated time, network, disks and etcd. A seed determines the whole run.
Each simulation divides its seeds among ten tests, which CTest runs in parallel.

| Simulation | Faults | Checks |
|---|---|---|
| Log | Crashes that drop unsynced writes, pauses, partitions, lost, delayed and duplicated messages, full disks, failed syncs, wiped, old and corrupt disks, etcd outages and rollbacks, replica replacement, cut links, exclusions, second processes of a node on empty, copied and former disks | All nodes apply the same entries, each once; no acknowledged entry is lost; no read index is stale; the log recovers |
| Cluster | The [faults below](#faults-of-the-cluster-simulations) on 3 to 5 nodes, during writes, imports, flushes, merges, training and backups | Each read or backup equals a state that it may observe; a partial result lacks only rows of the segments that it names; no valid request gets 4xx; each node ends with exactly its files, intact |
| Large cluster | The same faults on 8 to 40 nodes with shards, during writes and flushes | Each hit is a live row; an exact search returns what brute force finds in the probed lists; complete results of one snapshot are equal on all paths |

Each shard fails unless it has reached the states that its checks depend on, such as seed rounds, predicted thresholds and hedges.

Three more simulations aim at windows that random faults miss: they resume a leader during its successor's election, resume a
deposed controller, and wipe a node between its confirmation of a file and the commit.

Loss of durable state happens on one node at a time. A failure prints its seed, which replays with the faults and the
nodes' messages:

```sh
SIVF_FIRST_SEED=496 SIVF_SEED_COUNT=1 build/release/src/node/node_test --gtest_filter='ClusterSimulationTest.Keeps*'
SIVF_SEED_COUNT=125000 build/release/src/log/log_test --gtest_filter='LogSimulationTest.Upholds*'
```

### Faults of the cluster simulations

`SIVF_OMITTED_FAULTS=pause,size_limits` leaves out kinds, which narrows down a failure.

| Kind | Effect | Further check |
|---|---|---|
| `crash`, `restart`, `restart_all`, `pause` | A crash is a kill or a power loss. | |
| `isolate`, `block_link`, `block_incoming`, `degrade_network`, `stop_store` | Partitions, also in one direction; lost, delayed and duplicated messages; an etcd outage | |
| `cut_link` | One cut link is the only fault. | Both ends write, and a compaction finishes within 60 s. |
| `fail_disk`, `wipe_disk`, `corrupt_files`, `lose_node` | A full disk, failed syncs, an empty or old disk, flipped bytes, a node that stays down | The data is repaired or moved. |
| `restart_beside_lost_node` | In 100 separate seeds, one or all nodes restart while another is lost, which then returns on an empty disk. | The log may [wait](log-rules.md#two-simultaneous-failures) for that node, and then has every acknowledged write. |
| `remove_files` | Files vanish under a running node. 3 s later, once all nodes are ready, another disk is wiped. | A ready node has its files. |
| `duplicate_process` | A second process of a node starts on an empty or copied disk. A partition may then give each process half of the cluster. | Exactly one of the two stays ready. |
| `lose_catalog` | etcd becomes empty, under running nodes or while all restart. | |
| `racing_imports` | Upserts, deletes and other imports of an import's IDs follow the creation of its job. | For each ID, the write or job that was issued last wins. |
| `recreation` | In 2 of 11 seeds, a second collection is dropped and recreated under writes. These seeds damage no node's disk. | A write applies at most once across all incarnations, and never if it got only 4xx. Dropped rows do not return. |
| `size_limits` | In 1 of 8 seeds, the change history holds 128 or 4,096 changes, and a client keeps filling it. | The history stays within its limit, a checkpoint within 96 KiB, and a message within 24 KiB besides a file's chunk. |

## Fuzzing

Each `*_fuzzer.cc` is a libFuzzer target of the `asan` preset. It generates its seed inputs, and recomputes checksums
where they would hide the parser.

| Directory | Inputs |
|---|---|
| `api`, `formats` | Request targets and JSON bodies, gRPC connections, import parts, `.npy` and the other vector files |
| `attributes` | A segment's attribute columns |
| `client`, `bench` | A backup's manifest and files; JSON and gRPC responses |
| `rpc`, `launcher` | Frames, addresses and endpoint URLs, etcd's write-ahead log |
| `routing`, `segment`, `worker` | Model, segment, bitmap and part files |
| `log`, `metadata` | Log files, checkpoints and commands |
| `node` | Every log and worker request, sent to simulated nodes |

```sh
SIVF_FUZZ_SECONDS=3600 scripts/test fuzz
build/asan/fuzzers/segment_fuzzer build/tests/fuzz/segment_fuzzer/crash-*   # Reproduces a failure.
```

Nodes trust each other: a forged request that is well-formed can damage a collection.

## Injected defects

`scripts/inject-defects [DEFECT...]` applies each patch of `tests/defects` to a copy of the repository, and reports the
checks that fail. It is not part of `scripts/test`. With `SIVF_CHECKS="log cluster"`:

| Defect | Log simulations | Cluster simulations |
|---|---|---|
| `acknowledge-one-copy` | caught | caught |
| `skip-log-fsync` | caught | caught |
| `skip-segment-fsync` | – | caught |
| `drop-segment-reply` | – | caught |
| `understate-missing-segments` | – | caught |
| `forget-delete-in-merge` | – | caught |
| `skip-epoch-fencing` | caught | missed |
| `skip-token-fencing` | – | caught |
| `skip-restart-fence` | – | caught |
| `skip-read-index` | – | caught |
| `apply-retry-twice` | – | caught |
| `trust-restarted-disk` | caught | caught |
| `count-node-ids` | caught | caught |
| `unbounded-history` | – | caught |
| `rebind-write` | – | caught |
| `ignore-missing-files` | – | caught |
| `undo-writes-in-import` | – | caught |

The log simulations also catch `skip-revocation`. A dash marks code that they do not contain. The [fault suite](#late-responses) catches one more, `respond-late`.

## Promises that the manual had dropped

Shortening the manual for release 0.4.0 removed or weakened promises whose tests still passed. A model-run comparison of the releases' manuals found them, and twelve contradictions. The manual states them again. Besides the tests above:

| Promise | Checked by |
|---|---|
| A node starts on a full disk. | `NodeStartsAndServesReadsWhileAllDisksAreFull` |
| A backup survives a rolling restart, and a failed one leaves no file. | `test_backup_takes_a_new_snapshot_only_if_a_restart_loses_the_first`, `test_backup_fails_and_leaves_no_file_when_a_segment_loses_all_holders` |
| A restore reproduces exact searches. | `test_restored_collection_has_the_same_rows_settings_and_model` |
| Clients verify host names. | `ClientVerifiesHostNameAndIpAddress`; the Python client uses `ssl.create_default_context` |
| No call takes a server path, and a large body without a key is refused. | `test_no_name_in_a_request_becomes_a_server_path`, `test_large_body_without_a_key_is_refused_before_it_is_sent` |
