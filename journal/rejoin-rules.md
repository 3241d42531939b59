# Coming back with an old or empty disk

**Problem.** Raft assumes that a node remembers its votes and acknowledgements. In our spikes an event was committed on two nodes of three, one
of those was wiped and the other stopped. With each of four libraries the wiped node then elected the stale third, and the event was gone.

**Options.**

| | Empty disk | Old copy of a disk | Cost |
|---|---|---|---|
| Tell operators to remove and add the node | if they remember | if they know | A slip loses data |
| An empty node does not vote until it has caught up | safe | loses data (model) | None |
| No restarted node votes until it has caught up | safe | safe | A cold start never ends |
| **Discount the votes of restarted nodes** | safe | safe | A cold start needs every voter |

**Choice.** The last. The five rules are in the description of `io.kestrel.consensus.rejoin`, which has no I/O. JRaft still counts plain
majorities; the transport holds back a reply until the decision that it could cause is also right under the stricter count. Between confirmed nodes
nothing is held.

**What building it changed.**

- A node does not ask for its barrier. The leader sees the boot id in an echo and writes one, so there is no request to lose.
- Applying the barrier is not enough: a follower can apply from memory. It must be on disk, or an honest restart would leave an old disk that had
  been confirmed.
- Heartbeat replies are not held. Fresh reads use a round of our own, and a leader steps down by our own count.
- A sole voter gets no replies to hold, so it is judged when it votes for itself. That matters for a wiped founder whose refill has reached only
  the entries from when it was alone.
- A new voter must be confirmed before it is given a vote. Otherwise growing from one to two deadlocks: the change needs the newcomer, and the
  newcomer needs a commit.
- Founding has two steps, so that an interrupted one is not mistaken for a wiped majority.

**Evidence.**

- [The first model](paths/spikes/rejoin/README.md) and [its extension](paths/rejoin-extended/README.md): each rule removed breaks something.
- `SimulationTest` runs the real rule classes under a small Raft: 2,000 seeds for each of four cluster shapes in every build. It catches five planted
  bugs, the rarest after 1,843 seeds. One longer run, of 100,000 further seeds a shape, found nothing.
- It runs the same seeds again with heartbeats and pulses, which tell a follower of commits and so can confirm it, and with an operator who vouches for
  sound disks at any moment. Three more planted bugs are caught there, among them vouching for an old disk, and 50,000 further seeds a shape found nothing. `--accept-loss` is not simulated: it promises nothing.
- `RejoinTest` does the same to JRaft over sockets. With every node trusted, five of its seven scenarios fail.

**Wrong guesses.** We expected random walks to find every removed rule; a million missed two, which are now scripted. We expected the rules to
cover any rollback of one disk in three; the model showed that a disk from when the cluster had one voter defeats them. That is now a stated limit.
