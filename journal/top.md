# Who is busiest

**Problem.** The status named only tags that had conflicts, and no token. A service that flooded the cluster with reads, or
with appends that all committed, could not be found. Every voter is a front, so no one node sees all calls. And an append
that nobody is watching may pay neither an object nor a look-up.

| Option | Why not |
|---|---|
| Count on the leader's serial step | It sees no reads, and it is the one thread that caps throughput. |
| Read the log's tail | No reads, conflicts or declines. |
| A counter on each token, and a sketch of tags, always on | Every call pays for ever, for a question that is asked a few times a month. |
| A fixed sample, such as 1 in 256 | A quiet cluster shows nothing, or one call as 256. |
| Put it into the status | Clients and peers fetch that all the time, so sampling would never stop. |

None of those was built. **Chosen:** sample like a profiler, for one second, when somebody asks. The node that is asked has the
others do the same, and adds up. At other times a call finds a null in a volatile field.

Within that second the first 2,048 calls are all taken, the next 2,048 samples at one in two, and so on. Each counts for its
weight, so the estimate has no bias and needs no idea of the rate. In `CallSampleTest`, 500,000 calls give under 20,000
samples, a token with 90% of them is right to 5%, and a tag with 5% to 20%. The processor time of a watched second was
not measured.

A fan who is drawn once at a weight of 128 would look like 128 appends a second, and like 768 events if they bought six
seats. So an estimate needs five separate draws, and the events of one sampled call are one draw.

**Left out.** The clients of a fleet of over eight read replicas, as in the console's survey. A tag that is 51st on every node.
