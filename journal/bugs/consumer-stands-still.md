# A consumer stood still for good (HANG4)

**Found by** an independent check of consumers, in two ways.

**A share that shrank shed nothing.** The backlogs of stuck keys had half of the old share, which was more than all of the new one.
The dispatcher turns them back into deferrals, from their ends, when its share is crowded and nothing is ready. A leader that has no room
to restore them does the same in the index, from the last page backwards (`StoredBacklog`).

A replayed message must never be deferred, since later ones on its key are settled and would come again. The progress row keeps the last
replayed position. A row without it counts everything so far as perhaps replayed. The first try let deferrals outgrow the share, which
the simulation caught.

**A message too large for a replica was dealt to it for ever,** oldest first. A call says how much its node could hold, and the leader passes
over larger messages. A call that finds nothing else is refused with that message's position, so clients move to another node.

**A stuck key's backlog came back in through its messages' other keys,** as an independent check saw on a small leader. A refill asked only
whether its own key's line was long, and now asks of each (`aStuckKeysBacklogDoesNotComeBackInThroughItsMessagesOtherKeys`).

**What is left.** Stuck keys themselves can fill a share (`aFreeKeyFlowsHoweverManyOthersAreStuck`, expected to fail). To mend that, parked
and delayed messages would have to leave memory with their failures and due times, and the frontier look each new key up in the index.
That was not tried.

**Tests.** `DeliveryTest` and `ConsumerHandOverTest`. **Cost.** Eight bytes in the progress row, which entry format 4 ignores.
Their cases fail without the deferring of backlogs, the size in a call, and the refill's look at every key.
