# A disputed index went on answering

**What happened.** When a front's index differed from the leader's, both began an audit in the background. Meanwhile the leader judged appends by
its own, so if that was the wrong one, the resend of the refused append sold the seat twice. Both nodes went on answering reads. A restart forgot
the dispute, and the audit never looked at the memtables or the caches.

**Fix.** A disputed index is treated like one that has not been checked: it is closed, its mark `checked` becomes `disputed`, and it answers again
only after `FirstAudit`, here against the log. Neither node is ready, so the leader hands over as any unready one does. It tells the front until
the front's disk has the dispute. An index that is disputed accuses no second front, or one wrong leader could stop all three voters.

**The price.** On a long log, two voters serve no clients for hours, though they vote and store. If no third is up, the cluster waits. Asking a third
voter which of the two is right would spare one of them; that was not built.

**Test.** `DisputedIndexTest`.
