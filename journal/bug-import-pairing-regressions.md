# Five regressions of shard pairing

Found by an independent model-run test of the importers' fixes. Each case passes on 0695b4c.

| How it showed | Cause | Fix |
|---|---|---|
| `gpu{G}/part_{P}.npy` with `part_{G}_{P}.parquet` was transposed, even in an explicit order: wrong IDs, exit 0 | The word before a run of numbers labeled the run's first number | Such a word labels no number, in both importers. In Python, labels override an explicit order that matches by position only if all are equal; otherwise the files are refused |
| `emb_0_1.npy` was accepted with `meta_1_0.parquet`, and `run1/emb_0.npy` with `meta_1.parquet`: wrong IDs, exit 0 | Shards were compared as multisets, by inclusion | Both importers also compare a single pair's ordered numbers with those of the files in the same directories |
| `sivf import` accepted misordered ID files that are named by hashes: wrong IDs, exit 0 | Hashes were removed before any comparison | A hash or UUID counts as one word, which is compared if both lists have it |
| `sivf import` refused `emb-0-UUID.npy` with `ids-0-UUID.npy` | The hash pattern matched at the separator, before the UUID pattern | The UUID pattern includes the separator |
| `sivf-import` refused `NAME.parquet.npy` as a backup | The rule for text after `.parquet` applied to every format | It applies to Parquet files only |

Tests: the last four in `tests/python_client/test_shard_discovery.py`, and new cases of
`ComparesTheShardNumbersBesideTimesAndHashes` and `RefusesAPairIfASiblingMatchesInstead` in `src/formats/shard_names_test.cc`.
They failed before the fix.

Cost: the directories of the first case are now refused as ambiguous, although 0695b4c imported them; name their files one by one.
A single pair such as `gpu0_batch1` and `batch1_gpu0` is refused beside `batch0_gpu1`, now also by `sivf import`.

## A word with two meanings

`sivf-import` transposed a square grid of `gpu{G}/part_{P}` and `part_{G}/chunk_{P}` that was given as directories, with exit 0,
and the error of `sivf import` recommended the transposed order. Both trusted one word that precedes a single number in both names.
The names have the same form as `gpu{G}/batch{B}` and `batch={B}/part-{G}`, for which that pairing is right, so they are ambiguous.

Fix: unless every number has a shared word, both importers report the ambiguity if the words and the positions disagree.
An explicit order that follows the words is imported. One that follows the positions stays refused: a shell's glob gives that
order for both layouts, so accepting it would transpose the second. Such files can be renamed, or imported one pair at a time.

Tests: `test_word_with_two_meanings_does_not_transpose_directories` and `ReportsAmbiguityIfOneWordContradictsThePositions`.
`test_one_common_word_that_contradicts_the_positions_needs_an_explicit_order` replaces the `batch={1}/part-{0}` case of
`test_numbers_that_follow_the_same_word_correspond`.

Cost: directories of `gpu{G}/batch{B}` and `batch={B}/part-{G}` on a square grid are refused; name their files one by one.
