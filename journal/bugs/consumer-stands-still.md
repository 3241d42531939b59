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

**Tests.** `DeliveryTest` and `ConsumerHandOverTest`. **Cost.** Eight bytes in the progress row, which entry format 4 ignores.
Their cases fail without the deferring of backlogs, the size in a call, and the refill's look at every key.

## Stuck keys themselves filled a share

A strict consumer kept each parked message in memory, and a deferral for every key behind it. With 64 KB it stood still after 138.

**Fix.** Once those crowd it, the parked messages become deferrals too (`HeldMessages`), and all deferrals go back to the index, as for a leader that has no room for
them. No new row is needed: a refill stops at a message that has a parked row. The frontier looks up each key that it meets. Every eviction, replay and discard is
followed by a wait for the index, so no refill rests on an old parked row.

| Option | Verdict |
|---|---|
| Hashes or packed keys in memory | Only a larger bound. |
| The loader's passes over all deferrals, after each acknowledgement | A busy key would get 256 messages for each pass over all stuck ones. So `FreedKeys` names those to look at, and a pass follows only if that overflows. |
| The same for every crowded consumer | One that is merely behind on a busy key would read the whole log ahead, and its `position` would stand still. |

**Tests.** `StuckKeysTest`, and `ConsumerMemoryTest.aStrictConsumerReadsOnPastMoreParkedKeysThanItHasMemoryFor`. All six fail without the eviction. Seed 1491 of the seeded
one found that the first threshold left a tiny share clogged. It has passed 4,000 seeds since.

**Cost.** It needs entry format 5, since `d09e3105` would deliver an evicted message. While the deferrals are in the index, each key of each message costs two look-ups,
a step that changes a deferral waits for its commit, and `position` stands still. Not measured.

**What is left.** Messages that wait for a retry still fill a share, until they succeed or are parked (`aFreeKeyFlowsHoweverManyOthersWaitToBeTriedAgain`, expected to fail).
Evicting them needs a row for their failures, and an index of due times.

**An independent check of that fix** stopped a consumer with messages of 20 keys. One that is wider than the slack is turned away just below the limit, so the share never
counted as crowded. Now a wait at the frontier's gate starts an eviction too, and a strict consumer's wide message waits as a deferral, never at a gate.
Three cases of `theOtherKeysOfOneStuckKeysBacklogTakeNoMemory` were seen to fail.

**A smaller leader crawled through wide messages,** as an independent check of consumers found. A pass read all keys of a message for each of them, and moved a busy key by one line.
It now stops at the first key that the message waits for, and every consumer refills its freed keys at once. `StateLoaderTest.wideMessagesInABacklog…` failed with 3.4 million reads.

**It still crawled if that key was among the message's last.** An independent check saw no delivery for 15 s after a replay of wide parked messages. A simulation of its
steps never stood still, but 6 of 12 seeds took 0.5 to 1.5 million reads between two deliveries. The loader now remembers which key a wide message waited for, and looks
at that one first. None of the 12 then took over 1,300. `StateLoaderTest.alsoIfTheyWaitForTheLastOfTheirKeys` failed with 680,000. Each key still costs a read of its message.

**A wide message that had come in without its keys** closed every gate, while the parked ones left it no room and did not crowd the share. The same independent check found it.
They are now evicted for it. `theyMakeRoomForTheKeysOfAWideMessage` was seen to fail.

## Parked messages with no order key

A strict consumer could not evict those, since only a key lets a refill find a message again. So they filled its share.

**Fix.** Such a message gets a key of its own, made of its position (`OwnKeys`). Eviction, replay, discard and `position` then work as for any other.
Handlers do not hold that key, and `StoredBacklog` does not defer it, so a leader of `d09e3105` never meets one in the log.

| Other options, by argument | Why not |
|---|---|
| Let it go, as a consumer that is not strict does | `position` and the lag would pass it. And a replay of all could wait for ever at a gate that a later parked message has closed. |
| One key for all of them | They would wait for each other. |

**Test.** `ConsumerMemoryTest.aStrictConsumerReadsOnPastParkedMessagesThatHaveNoOrderKey`, which was seen to fail.

**Cost.** Such a message takes about 500 bytes in place of 300 while it is in memory, also before entry format 5, when none can be evicted. An evicted one takes a row.
