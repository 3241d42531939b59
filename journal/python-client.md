# The Python client, and one list of scenarios for all clients

**The problem.** Only Java had a client. Anyone else had to settle Unknown, close a key before saying no, and resume subscriptions by hand,
and each of those is easy to get nearly right. With three clients, three test suites would drift apart.

## The scenarios

One JUnit class owns the cluster, the faults and the checks of the log. A runner in each language only turns [lines of JSON](../clients/README.md) into calls.

- **A fault waits for a tag.** A proxy that lost replies for a while would hit a status call in one client and an append in another. This one strikes the
  request that contains a given tag, so it hits the same step in every client, however busy the machine is.
- **A delayed request loses its cancellation.** Otherwise the node would see the client give up, and the dangerous late copy would never be judged.
- **One cluster serves all of a client's scenarios,** with new tags for each. Python runs the list twice, once for each API.

To see that the scenarios can fail, nine bugs were planted in a copy of the Python client, several to a run. Each failed the scenario meant for it:

| Bug | What the scenario saw |
|---|---|
| A later refusal clears the doubt | `refused` for a sale that is in the log |
| A "no" without `abandon` | "taken" for a buyer whose own sale is in the log |
| A new key for each attempt | A conflict with its own sale |
| Every attempt is marked `never_sent` | A declined sale committed after a refund |
| `decide` without a condition | A seat sold twice |
| `decide` on a read that may lag | A "no" from a follower that is cut off |
| A read that may lag ignores what the client has written | Its own write was missing |
| The history is not sent | A read answered by another cluster |
| A long read resumes one position early | An event twice |

## The client

Nothing here was chosen by measurement. The aim was a client whose correctness can be read.

| Question | Chosen | Not chosen | Why |
|---|---|---|---|
| Two APIs | The logic is generators that yield steps, and each API carries them out | Two copies; or the blocking API on a hidden event loop | There is one copy of the rules, tests can play the nodes, and a blocking caller's function runs on its own thread. |
| Answers | Exceptions for all but Committed | Values, as in Java | Nothing makes a Python caller look at a value, and an ignored Conflict would be a sale that is not in the log. |
| Calls | Unary, one attempt at a time, with 1 s that doubles | `Exchange`, with a second attempt beside a slow one | It is far less code. A frozen leader costs a second or two more than it does in Java. |
| `never_sent` | Never set | Set on a first attempt | Every Declined is then recorded, at the price of a record in the log. |
| Reads of `decide` | Always fresh | One that may lag, and a fresh one for a "no" | They go to the leader anyway. |
| Invalid after an attempt in doubt | Unknown, unless the key was reused | Only for history, head and token | During an upgrade, an old node finds malformed what a new one has taken. |
| Generated code | Committed, from an old generator | Made at install | An application may keep protobuf 5.29. The unit tests passed on 5.29 and 7.37, and on Python 3.11 and 3.13. |

**Traps that have a test.** A string is an iterable of strings, so one tag given bare would become its letters, and the condition would guard nothing.
An empty key makes the node invent one for each attempt, so a resend would commit twice. Limits given as an iterator would be gone in a decision's second round.
Closing an asyncio channel raises `CancelledError` in its calls, which would hide an Unknown and its key.

**Wrong at first.** A subscription doubled its patience after every failure, so a few refused connections left it waiting 30 s on the next frozen node.
Now only a slow failure does that. A subscription also ended when its token was replaced, although the application had the new one.

`examples/python` stays. It shows that UmaDB's own client works, which this client cannot.
