# A checkpoint with an unknown attribute type was read out of bounds

**Found by** `collection_state_fuzzer`, whose seed changes with the sources.

**Symptom.** A checkpoint with a valid checksum declared an attribute of type 8. A later command that declared the attribute again read past the end of `kAttributeTypeNames`.

**Cause.** Protobuf accepts any number for an enum. Commands check their types in `ExtendSchema`, and segments in `AttributeColumns::Parse`, but `RestoreCheckpoint` did not.

**Fix.** `RestoreCheckpoint` returns `DataLoss`, as for any other malformed checkpoint.

**Test.** `CollectionStateTest.RefusesCheckpointWithUnknownAttributeType`.
