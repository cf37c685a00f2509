# Salvaged rows with an added attribute cannot be restored

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `sivf quarantine export` of an entry without a log succeeds, but `sivf restore` fails with "attributes.price is not a declared attribute".

**Cause.** Without the log, the export has only the settings of the collection's creation.

**Fix.** It declares every attribute that an exported row has. Rows carry their names and types.

**Test.** `test_export_without_a_log_declares_the_attributes_that_were_added`.
