# `sivf-import` paired `en-de` with `de-en`

**Found by** an independent model-run test of the clients.

**Symptom.** Files whose names differ only in the order of their words were paired by position.

**Cause.** Words that all names contain were ignored.

**Fix.** Before pairing by position, the sequences of those words are compared, and an order that they contradict is refused. The test also gave `vectors/train --metadata metadata/test`, which stays accepted: the user has chosen both, and unrelated names are permitted.

**Regression.** The first version paired the files by those sequences. In an independent model-run test, that gave `en_to_de` the metadata `en_from_de`.

**Test.** `test_order_of_words_must_agree_with_the_explicit_order`.
