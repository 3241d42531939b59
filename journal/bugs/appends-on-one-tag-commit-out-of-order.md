# Java's asynchronous appends on one tag committed out of order

**Found by** an independent check of the clients (`java-appends-on-one-tag-commit-out-of-order`).

**How it showed.** A release committed before its hold of 100 KB, and small appends overtook each other.

**Cause.** The client ordered only the starts. Large requests, cold look-ups, confirmations by a second voter and resends all take paths of their own.

**Fix.** Each append has a random number, and names the unanswered one before it on each of its tags (`TagOrder`). The leader's serial step holds it until those have been judged in the same epoch
(`OrderGate`). Everything before that step still runs side by side. After 250 ms it is Refused, and the client sends it again while its predecessors are under way.

| Option, weighed by argument | Verdict |
|---|---|
| One at a time on a tag | A round trip for each use of a promo code. Tried as the fallback for entry format 4: 8,535 of 10,000 sales timed out. So there no order is kept. |
| Send those that wait as a group | One Declined fails the rest, so a sold-out crowd takes a round trip each. |
| Keep the order on every path in the node | A resend or a change of home would still break it. |
| One sequence number for each client | A costly append would hold up other tags. |
| Hold until the deadline | The leader cannot know that a predecessor was Invalid, or answered by the last leader. |
| **Name the predecessors** | Chosen. |

Python and TypeScript promise no order between calls that are under way together.

**Tests.** `AppendOrderTest`, `FrontsTest.anAppendIsNotJudgedBeforeItsPredecessor`, and the first of `AppendTest`.

**Cost.** A field in requests and bundles, of 8 bytes for each number. The leader remembers up to 32,768. Blocking appends are not numbered unless
an asynchronous one is before them. The benchmarks' buyers share a show's tag and have no order, so they use `inAnyOrder()`.

**A failed first version.** An independent check (`java-ordered-appends-waste-a-hot-tags-turns`) put a crowd on a promo code. Sales that shared only the show's tag had a p99 of 7 s, against 0.1 s before.

- A refused append waited until its predecessor *ended*, but a loser's answer is held back for seconds. It is now sent again at once (`TagOrderTest`).
- A loser spent its turn waiting for its own client's first attempts, which were deferred to the end of that turn. They are let through before it.
- Each Invalid append cost its successors 250 ms. The client sends them again as soon as it has that answer (`TagOrderTest`).

**A second fault** (`java-ordered-appends-stay-stuck-after-an-outage`). After an outage longer than the timeout, nothing committed any more. The oldest append was always about to expire, so it was never judged,
and held up all the rest. One with successors is now given up in the last second, or fifth, of its time. And only the first of a chain waits among the retries, which trickle until one succeeds.

**Four exceptions were taken out,** after an independent check of the clients got past the order through each.

| Exception | How it showed | Now |
|---|---|---|
| No order before entry format 5 | Also on format 5: an append that the client itself turned away was taken for an old cluster's answer. | Until the leader says that it keeps the order, the client does. Those that wait go as one group (`Convoy`), and those that fall with a failed member go back to their places. |
| A blocking append had no place | Another thread's release passed its hold in a change of leader. | Every append has one, unless it is `inAnyOrder()`. |
| A call from the loop skipped the inbox | A callback's append passed earlier ones, with no fault. | It queues if others do. |
| A decision had no place | A release passed the hold of a `Decision.toAppend`. | Places are given as calls start, where that append gets one too. A decision with facts has no known events until it has read. |

`AppendOrderTest` on format 4 failed before. `TagOrderTest` has the other cases.

**Their cost.** Before format 5, each append that fails costs its tag a round trip, so a sold-out crowd in one client is answered one at a time. Blocking appends of different threads on one tag
wait for each other's judgement.

**A deferred attempt held up its successors.** A lead said that an Invalid append stalls its tags for 250 ms. On three nodes no Invalid did. Two conflicting appends in a row did: bursts of 40 took about
310 ms, against 40. The second was deferred for a turn, and the rest waited behind it. An attempt is now let through as soon as another names it, whichever arrives first. Without the second
half, 3 of 8 bursts still stalled, and with it none. That replaces the rule for a client's own retry (`TurnsTest`). No test covers `TurnKeeper`'s part.

Such attempts can take a loser's turn. In one run of each, before the second half, a crowd of 100 needed 13 tries at p99 against 8, and in another mix 5 against 5. A reported p99 of 2 s for
plain appends beside a crowd was not reproduced: it was under 100 ms before and after.

**A crowd timed out in convoys,** as an independent check of them found: of 5,000 buyers, 2,829 were Refused. After a Conflict one read now finds the members that are sure to lose, and they go
side by side (`TagOrderTest.andItsSureLosers…`, which failed before). A balance can fall, so no read proves a Declined. Those still go one at a time: of 10,000, 8,699 timed out.
`norDoThoseThatAreDeclined` is expected to fail.

**With the fix taken out.** `TagOrderTest` fails when a call from the loop skips the inbox, or a blocking append has no place.

**Rivals within one burst** still timed out, as another check found, since no read shows a winner that has yet to commit. One that an earlier member would break now stays out of the group, and is
sent once that has its answer. `norDoRivalsWithinTheBurst` failed before.
