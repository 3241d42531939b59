# The client: failing over without a storm

**The problem.** A dead leader may cost 500 ms and a frozen one a second. Yet the leader holds a loser's answer for seconds on
purpose, so a slow append proves nothing. And whatever one client does when it is in doubt, 400 do at the same moment.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When is a leader gone? | When another node claims a later term. After 100 ms with no append answered, the client asks the other voters. | A timeout for each attempt would resend every held append. Pings alone miss a cut-off leader, which still answers them. |
| What becomes of a stuck attempt? | It stays out, another joins it, and the first final answer counts. | If it were withdrawn, a read or an upload slower than our patience could never finish. |
| How often to resend? | One call each 10 ms, and two more for each success. | With a backoff for each call, the load still grows with the backlog, which gains 120,000 calls a second. |
| When to reconnect? | After 50 to 750 ms, on a new connection. | gRPC's usual backoff starts at a second. The transport never resends either, since only we know whether an append may have arrived. |
| Which node reads? | A follower, at random. If only one is left of two or more, a third of the clients that choose go to the leader. | With all on that follower, it would have twice its share, and more to do than the leader. |
| Timers | One 10 ms tick for each event loop. Patience is counted in ticks. | A timer for each request is 180,000 a second. By the clock, a pause of our own would look like silence from every node. |
| Refused or Unknown? | A call is handed to its stream only when that can take it. It is Refused only if every attempt so handed over was. | With gRPC's own buffering, a refused connection would be Unknown. |

These were reasoned, not raced against each other. `AppendTest` and `ReadTest` hold the client to them, against scripted nodes.

## Deciding

- **Facts are declared, and the condition is derived.** A hand-written condition that is narrower than the read is the classic
  DCB mistake, and it fails silently. It also lets the client show a decision the events of earlier members of its group.
  The price is that a fact has events but no positions, since those members have none yet.
- **A key that the client made is never looked up.** Only this call has sent it, it decides again only after a Conflict, and a
  Conflict is final for every copy.
- **A caller's key names the decision, not its events.** A repeat may compute other events, such as the next invoice number.
  So `decide` takes "key reused" as its own earlier success, where a bare `append` reports it as Invalid.

## What went wrong

- Deadlines were first found by walking every waiting decision twenty times a second. With 270,000 calls open, that was a
  third of the driver's Java samples. A decision that waits for nobody now relies on the deadline of its own read or append.
- Of six bugs planted to try the tests, three went unnoticed: a dropped shared clause, a limit that forgot earlier members,
  and a refusal that erased an Unknown. Each now has a test.
