# A leader stayed although no large append could be confirmed

**Found by** a run of the old reproductions, with `consensus-penalties-keep-a-sick-leader`. `d09e3105` passes it.

**How it showed.** The leader's own connections hung on large packets. An append of 30 kB got 504 for as long as that lasted,
small ones committed, and the leader stayed.

**Cause.** Since [a second index confirms each append](commits-rested-on-one-index.md), the leader first sends it to another
voter. That call hung, so the append reached neither the sequencer nor the log, which are where stalls were timed. The probe that
tells a silent voter from one that is counting had 17 bytes, and passed.

**Fix.** Once a question of 1,500 bytes or more has waited 30 ms, a probe of its size goes out, of 10 kB at most. While every other voter owes an answer to it, appends
count as waiting and small commits as no progress. The leader then gives way as for any stall, so only if a majority is healthy.

Timing the question itself lost, since a costly one takes long under any leader. Going on unconfirmed lost, since it would let a
fault of the network switch the second check off.

The first try made the one probe large. Where no large packet reached any voter, all then counted as silent, which held up small
appends too. `UnfitLeaderTest.smallAppendsBringNoLargeProbe` was seen to fail on that.

The second try probed with 10 kB once all waiting questions had a kilobyte between them, and only an answer to 10 kB cleared that.
An independent check showed that ten small appends and a hiccup then hung such a network, and that appends of 2 kB on slow links
unseated leaders that were committing. Now one question must be large, and the answer to any large call will do.

**Test.** `UnfitLeaderTest.alsoWhenNoLargeQuestionOfItsReachesAnotherVoter`, which was seen to fail. The script passes, with pauses of about a second.

**Cost.** Up to 100 kB a second to each voter while questions are slow. A leader whose calls
no voter answers for 0.9 s gives way. A path that loses only packets of over 10 kB is not noticed, nor one that
loses only jumbo frames while calls of 1,500 bytes pass.
`UnfitLeaderTest.alsoIfOnlyQuestionsThatAreLargerThanAProbeAreLost` is expected to fail.

## Bundles of small questions

Those hung too, and brought no probe. A question now counts with the size of the largest call that it has gone out in. So, unlike in the second try, no probe is larger than something
that the link has been asked to carry. `UnfitLeaderTest.alsoWhenOnlyItsBundlesOfSmallQuestionsAreLost` was seen to fail.

On real processes, 60 clients of 1 kB got 65 commits in 12 s under such a leader. Now it gives way, commits resume after 2.2 s, and they get over 7,000.
Connections of 125 kB/s that small appends keep full carry about 6% fewer. With 300 clients of 1.3 kB they had two elections and a pause of 1.6 s, where the leader had stayed through one of 5 s.

## A probe that shrank

It was padded with zeros, and requests of over 2 KiB to another machine are compressed. So off loopback it passed where the question did not. Reading found that, and so did an independent
check of leader health, with network namespaces. The padding is now random. `ConfirmerTest.aLargeProbeStaysLargeOnTheWire` was seen to fail.
