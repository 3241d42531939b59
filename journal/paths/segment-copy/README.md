# Catching up by copying segments

`copy.sh` gives a stopped voter a follower's sealed segments. Started afterwards, the voter indexes them and gets the rest
through Raft. [catching-up.md](../../catching-up.md#two-ways) says why this way lost.

The script that was timed there was not kept. This one was written later and has run only on one machine: it copied 10 million
full-size events in 14 s, and the voter was ready 11 s after its start. To repeat the comparison:

1. Prepare three machines as [the benchmark's guide](../../../lab/harness/BENCHMARKS.md#catchup) says, and start the two full voters.
2. Cap the links at 1 Gbit/s, as with `tc qdisc add dev eth0 root tbf rate 1gbit burst 1mb latency 50ms`.
3. At the time given to `--at`, run `copy.sh FOLLOWERS_DATA OWN_DATA ssh FOLLOWER` on the third machine, and then start its node.
