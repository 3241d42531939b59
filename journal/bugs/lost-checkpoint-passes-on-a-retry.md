# A lost checkpoint was refused at first, and accepted on a retry

**Found by** an independent check of the clients (`client-lost-checkpoint-is-accepted-on-a-retry`).

**How it showed.** A client was given the history of its checkpoints, and the cluster was restored to position 5. A reader at 10 was refused. Once another reader
of that client had passed 10 in the new history, it was accepted, and skipped five events.

**Cause.** All three clients [inferred](../naming-a-cluster.md#who-follows-a-fork) that a position was new if they had handed out such a number. For reads and
conditions, one position seen beyond the fork point switched the check off.

**Fix.** The inference is deleted. A caller's position belongs to the history that the client was given, unless the call names another, as the guide always said.
The positions that a client makes for itself, in `decide`, in long reads and for `any`, are marked as its own.

Remembering which positions were refused, or exactly which were handed out, was weighed and dropped. Either passes a lost position that is first used late.

**Tests.** `afterAVouchOnlyThoseStopThatHaveSeenBeyondTheForkPoint` in every client, and each client's own test of stored positions.

**Cost.** A client that starts with an outdated `history` refuses its callers' new positions too, also after a true vouch, until it is given the new one. A client that was
in use across the vouch, or has no `history`, is not affected. [A later fix](given-history-refuses-its-own-positions.md) took most of this cost away.
