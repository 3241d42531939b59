# The append path, rebuilt around bundles

**The problem.** The leader resolved every append again on its socket's reader, and gave each its own charge, deadline and place in a queue. On a long log it read each cold tag
after the front had, and made all those second reads. Its own clients took another way, with a question each. Nothing held a front back, so a backlog stood at the leader,
where findings went stale and bundles were taken apart: each append grew dearer, and an overload ended in collapse.

## The design

    client ─> FrontQueue ─> Front: look up ─────────────────> Uplink ─bundle─> Intake ─> SecondIndex ─> CommitLoop
                          └─ cold: Witness ─its notes─┘                      the leader's own front ─┘

| Part | Rule |
|---|---|
| `Front` | Every node has one, the leader too. It takes a bundle from its `FrontQueue` while its `BundleWindow` has room, and looks it up as of one head. |
| `FrontQueue` | The excess waits here, unresolved, with clients in rotation. `LoadShedder` judges the waits, as it does in the pools. |
| `BundleLookUp` | The one look-up of a front, a witness and the leader: from memory, then cold pages in batches, then the pool, for 250 ms in all. |
| `Witnesses` | A front asks one other voter about the appends for which it needs its disk, while it reads. The leader's own front asks about all. |
| `SecondIndex` | The leader takes the front's counts without a look-up if a witness's note agrees. Otherwise its own index is the second. |
| `Arrival` | A bundle on the leader: one charge for each token, one deadline in the sweep, one reply. An append that must wait longer leaves it, with a charge of its own. |
| `Resolver` | Whatever is large, costly, a resend, stale or disputed is counted alone in the fair pool, and the voters are polled. The table of who may go on with one index lives only there. |
| `AppendState` | One sealed state with checked transitions. `Judged` follows only `Agreed`. |

The quick way only ever says "two indexes agree". It has no verdicts of its own, and the serial step judges its appends with the same `Sequencer.admit`. So it carries
rules, sums, groups, follow-ups, receipts and ordered appends, and no check exists twice.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Who hears the witness? | The leader, which joins its note to the bundle by an id; or the front, which sends it along | The front. It costs one more hop, under the time of a disk's read. But the leader holds nothing that waits for a second message, has no ids to match, and the front learns each witness's speed. The leader still compares. |
| What does a note say? | The counts; or their digest | The digest that polls use. It covers the rules, so it tells a wrong index from a rule that has just changed. A checksum of the bytes and the position ties it to its append. |
| Which witness? | A fixed neighbour; the one that answers first | The least product of its recent wait and its open calls. The leader counts as three times as slow. One that is late is not waited for, and soon not asked. |
| A serial step of its own for plain appends, as the prototype had | | No. It saved 0.6 µs, and was a second judge. |
| Where does a front resolve? | On each event loop, as before; on its own thread | Its own, with two helpers from the pool when bundles are full. On the loops, the excess would be resolved before it waits. |
| When does a bundle leave the window? | At its last answer; at the first reply | The first reply, which the leader sends even if it is empty once all that are left wait for something else. Otherwise held conflicts would fill the window. |
| A new encoding of bundles | | No. A bundle with notes wraps the old one in a protobuf message, so `e82adefd` needs no adapter. It is asked for no notes, sent none, and given no window. |
