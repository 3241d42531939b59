# An operator's command followed its address to another cluster

**What happened.** `member` and `verify` asked each address who was there, and then sent their request on a new connection that named no
history. A silent address stretches that gap to five seconds. A balancer or a name that was switched within it took the request to
another cluster, even with an id in the list. A `member` change also looked afresh before each attempt, so after a lost connection a
list without an id led to whoever had the address by then. A review showed both with `transfer-leader`, which reported success.

**Fix.** The request names the history that the probe found, and the node itself refuses any other. A command keeps to the first cluster
that it finds. If that cluster has gone on to a later history meanwhile, a change or a check is sent again there. A vouch is not, since
its word was for the old history; the command reports the new one.

**Considered.** Asking again on the request's own connection narrows the gap, but a proxy that routes each call keeps it open.

**Test.** `AddressTakenOverTest`.

**Beside it.** `TwoLocalClustersTest` had come to accept any failure from a command that reaches only a stranger. Asking for exit code 2
or 4 again showed that `rule set` ended with 5, "may or may not take effect", though it had sent nothing. It now ends with 4.
