# A drain ignored import parts and record files

**Found by** independent model-run tests of storage and of operations (`removed_node_holds_only_copy_of_import_part.py`,
`drain_returns_while_node_holds_import_parts.py`).

**Symptom.** A node was removed and stopped between an upload and its commit. The import failed.

**Cause.** The drain counted segments and log replicas only.

**Fix.** It counts the record files in the manifest, and the parts that a live node reports. No commit fences these files, so the
node itself refuses them once it knows that it is draining. It checks after writing the file, and reads its state from etcd before it counts:
a file is either counted or refused. The parts of a node that is down are not counted, since its removal must not wait for an idle upload.

A backup reads from the holders that its snapshot names, so two removals could fail it in the same way. This was found by reading. The drain now also counts
a live node's pinned segments that have no other live and active holder (`RemovalWaitsForABackupThatHasNoOtherHolder`).

They are part of `segment_count`, not a new field, so that the released `sivf node remove` and users' scripts wait too.

**Tests.** `UncommittedFilesTest.RemovalWaitsForAnImportPart`, `FileTasksTest.DrainingNodeRefusesAnImportPartAndKeepsNoFile`.

**Cost.** Parts do not move. The drain waits until the import is published, cancelled or expired.
