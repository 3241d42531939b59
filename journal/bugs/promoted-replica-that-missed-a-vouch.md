# A replica that missed a vouch kept a promoted cluster from being founded

Found by an independent check of promotion: `promote-replica-that-missed-a-vouch-blocks-the-founding`. With no archive, the
laggard named the old history as its parent, and the others the new one. They gave it no entries, and `init` told the operator
to do what had been done.

A founder that gets no entries asks for the other's lineage. If that history took its own log over, and the other's log passes
through its last entry, it takes the later parent and then the entries. It costs one more call between each two founders.
The test is `PromoteTest.aReplicaThatMissedAVouchFoundsTogetherWithThoseThatDidNot`.

A laggard whose last entry the vouch gave up is still refused, since its log is no beginning of the others'.
