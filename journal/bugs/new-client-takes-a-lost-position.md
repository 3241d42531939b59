# After a restore, a new client takes a lost position for one of the present (open)

**Found by** reading, as what [the guard on bare positions](bare-position-of-a-lost-history.md) leaves.

**How it shows.** A program stores an `after`, the cluster is restored to before it, and the program starts again with no `history`. Its condition passes over a sale.

**Cause.** The new client pins the present history and names it in each call, so the nodes do not guard the position.

`BarePositionTest.aNewClientThatIsGivenNoHistoryRefusesALostPosition` shows it, and is expected to fail. No client can tell it from a sound call: one server makes a hold after the restore, and another, newly
started, pays with that hold's position. The list, the status and the call are the same. These were weighed by argument, and none was built:

| Option | Why not |
|---|---|
| The client applies `LostPositions` itself | It cannot know of `--forget-history`, so such payments would be refused for the cluster's whole life. |
| Only to positions beyond all that it has seen | It refuses that payment too, and passes a lost position as soon as the client has read anything. |
| Only to positions that it has not handed out | The same payment is refused, and TypeScript's numbers [cannot be told apart](typescript-refuses-its-own-positions.md). |
| A client with no `history` marks its conditions, and the node guards them as bare ones | This would stop the wrong answer. But after each restore, promotion or growth, payments with an explicit `after` would fail in every client until all nodes are restarted with `--forget-history`. It needs a new field in three clients, and a fault run of promotions. It is the one left to try. |
