# A new `traceparent` made a retry a reuse of its key

**What happened.** Tracing libraries put a new `traceparent` into each attempt's metadata. The retry of a sale that had committed
got `KeyReused`, and the advice to use a new key. Following it bought twice.

**Fix.** `Event.sameAs`, and its equals in Python and TypeScript, skip the W3C's `traceparent`, `tracestate` and `baggage`. The
comparison is with the log's own events and no hash is stored, so keys of every earlier release gain from it. The error begins with
what the key committed. It names positions and no content, since a token may be allowed to append and not to read.

**Without a key.** The keys that the node makes for UmaDB's protocol and `/dcb` are digests of the whole request. Leaving trace context
out of those would make this release and the previous one choose different keys for one request, and so store a resend twice during
an upgrade, which an earlier change of those keys did. A review showed that such a retry
then got an integrity error from its own events. So after a conflict, `TracedResend` looks whether the first match is the request's own event, as UmaDB does
(`UmaDbTest.aRetryUnderAnotherTraceDoesNotConflictWithItself`). With no condition it is still stored twice, which UmaDB also does, and the guide says so.
At first that also applied to a request to `/dcb` with an `Idempotency-Key`, so two rivals with different keys and equal events were both told of
success. A review found it, and such a request now goes by its key alone (`UmaDbTest.butARivalWithAKeyOfItsOwnLoses`).

**Beside it,** the API guide called every 503 "not applied". That holds for a node's answer and not for a proxy's, and it now says so.

**Test.** `CommitPathTest.aRetryUnderAnotherTraceIsAResend`.
