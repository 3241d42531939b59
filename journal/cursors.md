# Cursors: a number that is never used twice

**The problem.** A restore, an accepted loss or a false vouch gives positions to other events. A number that came with no
history could then not be judged: [the proof](bugs/bare-position-of-a-lost-history.md) has two runs in which the nodes see the same. The guard of
`e82adefd` refused an `after` only if a match lay between the fork and it. So it stopped sound callers, cost a fresh read,
left reads and vouches out, and let a card be charged whose load was lost.

The proof assumes that callers send back the gapless number. They need not. Positions stay gapless, and every event also
has a cursor, which jumps at each fork. Whatever comes with no history is a cursor.

## Choices

Only the chosen ones were built. The rest lost by argument.

| Question | Chosen | What lost, and why |
|---|---|---|
| The formula | `base + position - sharedThrough` | `base + position` is simpler, and came first. But two restores from backups a billion events apart, ten minutes after each other, would then overlap. With the subtraction a cursor never outruns the clock. |
| Where the base lives | In the history's UUID, as version 7 | A field in the fork changes three formats, and `e82adefd` would drop it. |
| A founder's clock that is behind, or absurd | A leap of 2^40 to 2^41 above the parent's highest known cursor | One above the parent's last cursor lands in the parent's lost tail. A fixed leap gives two restores of one backup the same base. The log's last timestamp does too. |
| When the id is drawn | At the founding | It was drawn when the process started, which may be long before `init`, and before another history's last cursors. |
| A node that knows its history but not yet the ancestors | One bit of the id says that there is a parent. Such a node takes and gives no cursor. | It would have taken the history for unforked, and let every lost position pass. A first id of another version would leave a fork unguarded if the first voter's restore did not name its parent. |
| `start`, `from` and `before` | The number one below is judged, and the base itself stands for the fork point | Callers add or subtract one. Judging them as sent refuses a reader that stands at the fork. |
| A call that names the history | Below 2^50 a position, above it a cursor | Refusing cursors there would punish a caller that does both things right. |
| gRPC's answers | Positions only, as before | Its blocks are the log's own bytes. Clients convert from the ancestors. |
| Forks of `e82adefd` | Every bare number beyond a loss is refused until `--forget-history` | They have no base, and a node of that release could not take one. Keeping its read would keep its hole. |

A used key is still judged first. A lost `after` costs one look-up, and the store then answers by the key alone.

`Numbering` is the one guard. The two fast paths, flat appends and tag reads, convert nothing: they ask whether their highest number is a
position, and otherwise take the slow way. Our clients name the history and send positions, so they stay on them. Nothing was timed.

UmaDB's protocol and /dcb resend an append by themselves, for seconds. A call therefore keeps one numbering, and is refused once the
node has entered another history.

## What remains

- Two histories that do not know of each other are kept apart only by their founders' clocks. The one with the lower base
  reaches the other's cursors after a million events for each second between them. Until then [they lie beyond its head](bugs/foreign-cursor-looks-up-to-date.md).
- `--forget-history` names the ended history. If it is still set when a second restore of that history begins, the first restore's positions pass.
- A node of `e82adefd` knows no cursors. No fork begins beside one, but one that was away can join later while the entry format is 5.
