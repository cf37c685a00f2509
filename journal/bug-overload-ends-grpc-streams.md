# Overload ended whole gRPC streams

**Found by** a model-run test of the clients.

**Symptom.** Bulk upserts on 16 streams, under a memory budget of 1 GiB, ended 15 of them with `RESOURCE_EXHAUSTED`. That code means "not applied", but some upserts without a response were stored.

**Cause.** The refusal of an incomplete message ended its call, which is right only for a unary one. Any error of the input discarded the responses in progress in the same way.

**Fix.** A stream discards only that message, and answers the `request_id` in its first bytes. Any error that must end a stream first stops its input, and waits for the started requests.
The client's own `grpc-timeout` still ends it at once, with a code that promises nothing.

**What remains.** Protobuf omits an ID of 0, and an ID could also follow the operation. The node cannot tell these apart, so such a message ends the stream.

**Tests.** `GrpcSessionTest.StreamContinuesAfterAMessageWithoutMemory` and `StreamAnswersItsStartedRequestsBeforeItFails`.
