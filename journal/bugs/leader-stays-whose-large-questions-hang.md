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
loses only jumbo frames while calls of 1,500 bytes pass, nor one on which only bundles of small questions hang.
`UnfitLeaderTest.alsoIfOnlyQuestionsThatAreLargerThanAProbeAreLost` is expected to fail.
