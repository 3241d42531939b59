# Axon's `tokenAt` was forbidden to a token with `--read-types`

**Found by** reading. Its binary search read events of any type.

**Fix.** The engine can be given the types to search. It cannot find them itself, since a scope may be a prefix, which no query can name. A search in the node would need no argument, but a new call.

**Test.** `ScopedEngineTest`. It uses the new constructor, so it was not seen to fail. Without that argument the call is still forbidden.

**Open: an engine that is not given the types.** Its refusal spoke of a query that the caller never wrote, and now names the argument. `alsoIfTheEngineIsNotToldWhich` failed on the old message, and is expected to fail on the refusal.

| Without the argument, by argument | Why not |
|---|---|
| Search the types that the engine has streamed | Axon asks for a first token before it streams, and another processor's types give a token that is too early. |
| A token that holds the time, and is resolved by `stream` | Axon compares tokens before that, to tell replays. |
| A node's call that gives the position of a time | It would work, and is the one left to try. It shows a scoped token when events outside its scope were committed, and the search would stay for nodes of `d09e3105`. It was not built. |
| That call, over the token's own types alone | It would show nothing else. But the index finds whole types, so under a prefix the node would have to read past other events without bound. |
