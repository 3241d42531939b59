# Every voter a front

**The problem.** An append costs about 200 µs, and no one part of that is large. The leader resolves every append, so more machines add nothing. A prototype in
which each voter resolves its own clients' appends, and sends them to the leader in bundles, took 40 µs. [The baseline](baseline.md) has the figures to beat.

## Step 1: subscriptions leave the leader

A new client opens its subscriptions before any node has said that it leads, so a third of them landed on the leader, and stayed. One to the whole log costs it as
many bytes as a follower. The Java client now moves them at its next refresh of the members, within 15 s, if two followers serve well.

`onsale --profile --no-floor --seconds 20`, alternately with the parent, on a quiet machine of 32 cores. Every run passed its audit.

| For each append, in three runs | Parent | `eb46ef94` |
|---|---|---|
| Bytes from the leader to clients | 1,885; 1,322; 650 | 30; 30; 31 |
| The leader's µs | 70.8; 70.0; 65.7 | 65.7; 64.0; 65.5 |
| All µs | 215; 206; 209 | 213; 208; 212 |
| The worst p99, in ms | 934; 575; 104 | 273; 554; 192 |

Only the bytes are a clear gain, and the followers now send them. That matters where the leader's network is the limit, as it was on separate machines. The parent's
two slow runs had the busiest host, so the tails show nothing.

Moving them at once when a leader is elected was not tried: 130 subscriptions would reconnect in the worst second. The Python and TypeScript clients are unchanged.

## The next steps, from reading today's path

None of these is built or measured.

| Today | What follows for the rebuild |
|---|---|
| `Findings`, `Balance` and `Footprint` hold the decoded `Group`, and `Slice` compares `String`s. | The window must take flat records first, fed by the leader's own resolver. That step changes no message, and the sequencer's simulations can check it against today's. |
| `Window.meets` and `Findings.cover` already check W, the closed keys and the rules. | A bundle needs only those three, and the chain head at W. A rule set needs a version, since today it is compared by value. |
| `Footprint`'s hash is drawn in each process. | Fronts need the leader's seed. It can come with the epoch, and so never be stored. |
| `Answers.giveIfEpochLasts` and `InFlight` settle whole rounds. | They stay, with a bundle in place of a `PendingAppend`. |
| `TurnKeeper`, the missed events and the comparison of a duplicate's events all need the decoded group. | The last two can move to the front, which has the request and the log. Turns need only a contest's hash and the sender's. |
| `FollowerPrecheck` resolves on a follower, and throws its findings away unless the append is doomed. | It becomes the front's resolver, and `Forwarder` goes to the package for the previous release. |
| A client sends appends to the leader, and reads to a follower. | Spreading appends comes last, since until then each would cost a forwarded call. |

[Format 4](format-4.md) stores events as the wire has them, so that a front only checks and copies. Its blocks should therefore come before the flat path.
