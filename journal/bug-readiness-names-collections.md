# `/readyz` named collections to clients without a key

**Found by** a model-run test of the clients and keys.

**Symptom.** While a node was unready, the response had `collection 'NAME'`, although the route authenticates nobody.

**Cause.** The readiness checks added the name to their errors.

**Fix.** They add the collection's ID. Authenticating the route only to choose a message was rejected, since `GET /v1/cluster` already gives each permitted name with its reason.

**Test.** `RestartSafetyTest.MessagesNameNoCollection`.
