# The time of each stage is in the product

**The problem.** Where a purchase waits was known only from a patched build that followed one call in 16 through all processes. So no ordinary run, and no operator,
could say which stage had grown.

| Option | |
|---|---|
| Follow a call through every node | It gives each call's whole path, but needs a field in every peer message, and clocks that agree. |
| Sample each stage apart | No state on an append, but each stage needs its own start time, and the stages no longer add up. |
| **Follow a sample of appends within each node** | Chosen. An append that is not picked pays a random number and a null test for each stage. |

A picked append is in exactly one stage until its answer, so a node's stages add up to its wait there. A follower's `upstream` spans the leader's stages, and what is left
of it is the network and the leader's socket reader. About a thousand appends a second are picked, each with the weight of those that it stands for.

The histograms are in the metrics, and not in the status, which every client asks for and which they would double. Waits for a core come from Linux's `schedstat`
at each scrape, by kind of thread. A thread that ends between two scrapes loses its last part.

**Not covered.** The time before the event loop reads a request, and from an answer to its write. `gateway` is timed only on `Exchange`, which our clients use.
`replicate` is not divided: the log's syncs and the heartbeats' round trips stand beside it.
