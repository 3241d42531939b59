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

**What is left.** Stuck keys themselves can fill a share, as the guide's limits say.

**Tests.** `DeliveryTest` and `ConsumerHandOverTest`. **Cost.** Eight bytes in the progress row, which entry format 4 ignores.
