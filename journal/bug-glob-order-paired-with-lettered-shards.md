# Both importers paired a glob's order with lettered shards

**Found by** an independent model-run test of the clients.

**Symptom.** `emb_*.npy` expands to 0, 1, 10, 11, 2, and the files of `split` to `aa`, `ab`, `ac`. Ten of twelve shards got other shards' IDs.

**Cause.** If only one list was numbered, the files were paired by position without a check.

**Fix.** Such a list is refused if a larger number precedes a smaller one as in the order of text.

**Gap.** An independent model-run test of the fix found the order 10, 11, 1, which a glob gives if text follows the number. It is refused too.
That change refused `train_010, val_001`, as a further test found, and comparing only names with equal words missed `10_toys, 1_art`. Names are now compared unless a word differs before the number.

**Test.** `CheckShardOrderTest.RefusesTheOrderOfAGlobBesideUnnumberedNames` and `test_order_of_a_glob_is_refused_beside_unnumbered_names`.
