# A promoted disk from before the founding named a false fork point

**Found by** an independent check of promotion.

**How it showed.** One of three promoted replicas lagged, and `init` brought it up. Its disk later went back to before
`init`. It healed its log, but published its own old end as the fork point, and turned sound readers away.

**Cause.** Such a disk rejoins as a founder. It finished the founding from its own mark: it overwrote the lineage that it
had been told, and added the founders' entry where the others have a sale.

**Fix.** A promoted log rejoins only once it has been told the lineage, and keeps that. If it ends before the fork point,
it adds nothing, and a leader sends it the rest.

**Test.** `PromoteTest.oneThatLaggedAndGoesBackToBeforeTheFoundingNamesTheSameForkPoint`, seen to fail without the fix.
