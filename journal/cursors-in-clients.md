# Cursors in the clients

**The problem.** A client names its history in every call, so a node takes its numbers for positions, and
[the nodes' cursors](cursors.md) do not guard them. The client must tell a position that it may trust from a plain number, and convert the second.

Each client has a `Lineage`: its history, the ancestors, and the forks that it has crossed itself. Before each attempt it converts the request *as its caller gave it*.
Converting once was the first plan. But a cursor can be of a history that the client has yet to hear of. It then goes out as a huge position, the node
turns the old history away, the client moves, and the second conversion is right.

## Choices

Only the chosen ones were built, except where it says so. Nothing was timed.

| Question | Chosen | What lost, and why |
|---|---|---|
| How a position keeps its history | Java's `Position` has an `origin`. Python's is a subclass of `int`. | The weak map went by identity, and did not reach another client. A reference to the whole numbering would make Jackson fail on a `Position`, and only after a restore. |
| Which positions are marked | Those beyond the first fork | Marking all costs a copy of every answer, and an `int` subclass breaks YAML and the like, in programs that never meet a fork. The price: a position of an unrelated cluster's first history passes, as it did. |
| TypeScript | `cursor` beside each position, and every number is a cursor | [No number can be marked](bugs/typescript-refuses-its-own-positions.md). |
| The client's `history` option | It pins the client, and no longer names the history of plain numbers | A program that stores cursors and updates that option after a restore would pass a lost one. Beyond a fork of an earlier release, which made no jump, the option still refuses as it did. |
| The last commits before a true vouch | A client takes back whatever it had seen when it crossed. A stored cursor needs its term. | Refusing them would fail a read followed by an append, at every vouch. |
| A resend with a lost cursor | The key is looked up. If it is used, the append goes with no positions. | Refusing at once was built first. It told a caller that a stored append was Invalid. |
| A Java client that was given a history | It waits for a ready node's ancestors, while an empty read finds what would stop a call | Running the search for the cluster was built first. It judges a stray address by other rules, and five tests of `StrayAddressTest` failed. |
| Axon's index | The cursor. A token finds its position from the fork points that it stores anyway. | Keeping the position, with only `position()` as a cursor: a plain token compares by the field, so it would cover every later event, and the processor would skip them in silence. A new field would stop the previous release from reading the token. |
| A view's checkpoint | Still a position, a history and a term | It already names its history. Only `await`, `reached` and `discardParked` took plain numbers. |

## The fault run

Its checker works in gapless positions, and keeps them through true vouches. After a fork, each door therefore names the history that its node last showed.
A call that is turned away because the node has moved on is recorded as refused, so the checker still requires that it was not applied. A ready node that
turns away its own history is a violation. Cursors from UmaDB's protocol and /dcb are converted after the call's time has been noted.

## What remains

- If a second vouch proves none of the history in between committed, the ancestors no longer show where that history's cursors began. A stored cursor of it is then
  refused even with its term. A position with its history and term still passes.
- Beyond a restore or an accepted loss of `e82adefd`, a cursor equals its position and is refused until `--forget-history`. A TypeScript program must name the history there.
