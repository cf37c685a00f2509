# `/livez` and `/readyz` get 429 at the connection limit

**Found by** a model-run review of the code. An existing test asserted the 429.

**Symptom.** On a node without API keys whose connections are all busy, a liveness probe fails, so an orchestrator restarts a working node.

**Cause.** Without keys, every request needed a connection slot.

**Fix.** A probe that gets no slot is served under the limits of a request without a key, over both HTTP versions.

**Test.** `HttpServerTest.AnswersProbeAboveTheConnectionLimit`.
