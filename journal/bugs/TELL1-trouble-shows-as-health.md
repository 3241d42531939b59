# Trouble showed as health

Found by independent checks of upgrades, the console and the runbooks, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `status --json` left out a dead voter | Only the table listed voters with no known address | Both use one list |
| The console was healthy with a dead replica, once a restarted voter led | The highest count was in one process's memory | Voters pass it on with its age. A first try did so where the tree is tended, which a voter with no child never does. |
| A replica that was too old stayed ready | Only the message asked whether it was | Readiness asks too |
| Every release had the same name | The version is never raised | The name ends in the protocol and the format, as in `+p5.f5` |
| Moving back from a second region left no archive | The guide changed no settings | It gives the old machines the new `voters` and `archive` |

A voter takes over only a higher count than its own. If it took the age of an equal one, each exchange would make that younger.

**Tests.** `TroubleInTheStatusTest`. The guide's step is prose, and was checked with `runbook-moving-back-leaves-the-cluster-without-an-archive`.

**Cost.** A summary has two more numbers at its end, which `d09e3105` ignores. Voters go on exchanging summaries for an hour after the last
replica has gone.

## Two more

| How it showed | Fix |
|---|---|
| Voters that were all down at once forgot a dead replica | Each keeps the count in `most-replicas`, with the time since which it has missed one. A thread of its own writes that when it changes. |
| `status` said that no node answers, while the node could not read its tokens | Every command that looks for the cluster repeats a node's reason for giving no status |

Both cases of `TroubleInTheStatusTest` were seen to fail.
