# After a restore, a new client took a lost position for one of the present

**Found by** reading, as what [the guard on bare positions](bare-position-of-a-lost-history.md) leaves.

**How it shows.** A program stores an `after`, the cluster is restored to before it, and the program starts again with no `history`. Its condition passes over a sale.

**Cause.** The new client pins the present history and names it in each call, so the nodes do not guard the position.

`BarePositionTest.aNewClientThatIsGivenNoHistoryRefusesALostPosition` showed it, as an expected failure. No client can tell it from a sound call: one server makes a hold after the restore, and another, newly
started, pays with that hold's position. The list, the status and the call are the same. These were weighed by argument:

| Option | Why not |
|---|---|
| The client applies `LostPositions` itself | It cannot know of `--forget-history`, so such payments would be refused for the cluster's whole life. |
| Only to positions beyond all that it has seen | It refuses that payment too, and passes a lost position as soon as the client has read anything. |
| Only to positions that it has not handed out | The same payment is refused, and TypeScript's numbers [cannot be told apart](typescript-refuses-its-own-positions.md). |

## The attempt

A client with no `history` marked the appends whose `after` it had not handed out, and the node guarded them as bare ones, which `--forget-history` ends.
It was built for the Java client ([the patch](../paths/guessed-history/README.md)), and run with the 29 tests of `BarePositionTest`, `GrowthTest`,
`ModellingGuideTest` and `NewHistoryTest`, on real nodes.

| After a restore | Without the patch | With it |
|---|---|---|
| A lost position (`aNewClientThatIsGivenNoHistoryRefusesALostPosition`) | Sells the seat twice | Invalid |
| A payment for a new hold (`afterARestoreOneServerPaysForAHoldThatAnotherHasMadeSince`) | Committed | Invalid |
| The other 27 | | No failure |

That payment is `noneAfter(seat, heldAt)`, as the modelling guide of `d09e3105` teaches it. A hold always matches its own payment's clause, so this is every
payment with a stored position, until the nodes are restarted with `--forget-history`. A promotion would then leave such a shop unable to sell. And that
option brings the bug back for any position that is still stored. So it was not kept.

The two calls differ only in where the caller has its number from, so whatever refuses one refuses the other. The program must say it, with `history` or
`onlyIn`, or use no position, as today's guide does. The payment's test stays, to hold any later fix to both rows.

## The fix

The two callers can send different numbers after all: [cursors](../cursors-in-clients.md). A client takes any plain number for one, so the first row is Invalid, and the payment commits with its hold's cursor.
The same bug was in Axon's plain tokens and snapshots, in a view's `await` and `discardParked`, and in a consumer's `replay` and `discard`.

**Tests.** `CursorTest`, `test_cursors.py`, `cursors.test.ts`, `HistoryScenarios.aCursorNamesOneEventThroughTwoRestores` and its scenarios with a vouch,
`EngineTest.everyPlainNumberIsACursorThroughTwoRestores`, and `ViewHistoryTest.afterARestoreAViewTakesCursorsAndRefusesALostPosition`.
