# Axon's `tokenAt` was forbidden to a token with `--read-types`

**Found by** reading. Its binary search read events of any type.

**Fix.** The engine can be given the types to search. It cannot find them itself, since a scope may be a prefix, which no query can name. A search in the node would need no argument, but a new call.

**Test.** `ScopedEngineTest`. It uses the new constructor, so it was not seen to fail. Without that argument the call is still forbidden.
