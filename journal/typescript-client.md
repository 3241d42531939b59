# The TypeScript client

## The problem

A new user needed 39 dense lines for one safe purchase from Node. The Java client does that work in about 5,800 lines, most of which
serve 120,000 appends a second. The aim here was the same answers from a client that can be read in one sitting.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Which calls? | Unary calls, one attempt at a time | `Exchange`, with overlapping attempts | Whether an append is in doubt is then one boolean in one loop (`write.ts`). Its cost in throughput has not been measured. |
| Who leads? | `Admin.Status`, asked of every node when a call is slow or fails | The hints on an `Exchange` | It also gives the members and the history before the first append, so no request is ever sent unpinned. |
| The `never_sent` shortcut? | Not used | Marking a first attempt | Node services often sit behind a proxy that retries without clearing the mark. The price is a record in the log for each Declined. |
| Reads of `decide`? | Always fresh | `any`, and then fresh to confirm a "no" | They go to the leader anyway, and no path is left on which a "no" goes unconfirmed. |
| An aborted write? | Resolves as `refused` or `unknown` | Rejecting, as `fetch` does | An `AbortError` would lose the key, and would read as "it did not happen". |
| Positions? | `number` | `bigint` | 2^53 events take over 2,000 years at 120,000 a second, and `JSON.stringify` refuses a `bigint`. |
| Protobuf? | Generated at build time, by protobuf-es | Loading `.proto` files at run time | The compiler checks every field against the server's definition, and no copy can go stale. |

Types vanish at run time, so `encode.ts` checks what it is given. Three mistakes would otherwise have weakened an append in silence: a misspelt
`condition`, an empty key (which a node takes for none, so that each resend commits), and half of a surrogate pair (which encodes as U+FFFD).

## What went wrong, and what did not help

- Node's timers can fire a fraction of a millisecond early. A back-off that ran to the deadline then allowed one more attempt with no time left,
  which turned Refused into Unknown. A test's count of requests showed it.
- 200 decisions at once on one count, against one node on the same two cores, took 5.7 and 6.2 s, and ran the logic about 1,100 times.
  Full jitter up to a second took 6.7 and 6.8 s with about 1,030 runs, so it was dropped. Such work needs the Java client's groups, or a limit.

## Three things that the same user met

- **`"data": {"price": 80}`** is now stored as compact JSON, with numbers as they were spelt. A resend that differs only in its spaces is
  then a duplicate, not a reused key. It comes back as a string: guessing at JSON would make the field's type depend on its content.
- **A misspelt variable** stops a command only if it is within two edits of a setting. Refusing every unknown `KESTREL_` name would keep a node
  from starting in Kubernetes, which sets `KESTREL_PORT` for a service of that name, or after a step back to an earlier release.
- **Connection mistakes** are told apart after the failure, by trying the name, TCP, TLS and the protocol one by one. The client's own error
  cannot do it: with no CA, it is only "the connection was closed".
