# A voter that was always slow never passed `/readyz`, and all three could fail it at once

**How it showed.** An independent check of slow voters. A voter far from the others with no `--zone`, or with a slower disk, failed `/readyz` for good. That stops a rolling update in Kubernetes, and leaves
a load balancer in that region with no node. And a slowness that follows the clients left all three voters named at once, each for up to three minutes, so a balancer had none while the cluster served.

**Cause.** The health check used the list that our clients use. They fall back on a slow voter, and a balancer does not.

**Fix.** A voter fails the check only while a majority is heard from and not named, and only if its wait is three times the least that this process has seen. A restart therefore clears a lasting slowness
of link or disk. The status, the alert, the handover and our clients go by the list as before. A limit in time was the other option: it would send buyers back to a sick voter, and still hold up each update.

**Tests.** `SlowVotersTest.aVoterThatWasNeverQuickerIsNamedButPassesItsHealthChecks` and `aSlownessThatFollowsTheClientsLeavesAMajorityToTheBalancers`.
