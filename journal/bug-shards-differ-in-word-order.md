# `sivf-import` paired `en-de` with `de-en`

**Found by** an independent model-run test of the clients.

**Symptom.** Files whose names differ only in the order of their words were paired by position.

**Cause.** Words that all names contain were ignored.

**Fix.** Before pairing by position, the sequences of those words are compared. The test also named `train.npy --metadata test.csv`, which stays
accepted: both files are named explicitly, and unrelated names are permitted.

**Test.** `test_order_of_words_distinguishes_shards`.
