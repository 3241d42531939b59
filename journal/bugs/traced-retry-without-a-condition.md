# A retry under a new trace was stored twice if it had no condition

The keys that a node makes for UmaDB's protocol and `/dcb` are digests of the whole request, `traceparent` and all. Only a conflict led to a second look.

**Fix.** A request whose events have ids and trace context, and that has no condition or has a tracking position, gets a key without that context.
`2f8ca06c` knows only the old key, so the new one is used once the entry format is 4, and only if the log lacks the old. That costs such a request one
fresh look-up, and others nothing.

**What is left.** An attempt that is still in flight at the instant when the format rises, and is resent just then, has two keys. This is by reading.

**Tests.** `UmaDbTest.aRetryUnderAnotherTraceIsStoredOnceWithoutAConditionToo`, and the one after it.

**Events that were stored with no tracking position passed for a request with one,** which was told success although its position was not recorded. An independent check
suspected it. They are now compared as they would be stored. `UmaDbTest.eventsThatWereStoredWithoutATrackingPosition…` was seen to fail.
