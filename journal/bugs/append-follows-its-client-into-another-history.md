# The box office paid for a booking that a vouch had lost

**Found by** an independent check of the examples (`recipe-box-office-pays-a-booking-that-a-vouch-lost`).

**How it showed.** One office kept trying a payment through a false vouch, which lost the hold. It committed, and the seat was then sold again.

**Cause.** `BoxOffice` compared histories as the call began. Its client had never seen the hold, so it rightly followed the vouch, and took the waiting append along.

**Fix.** `AsyncClient.onlyIn` ties an append to a history, and every attempt checks that. `BoxOffice` ties each step to the history in which it found the booking, and looks again if the client has moved.
Judging the condition's position would not do, since it lies *before* the hold. Python's `append` and TypeScript's calls take `history`.

**Tests.** `ForkTest.anAppendThatIsTiedToAHistoryDoesNotFollowItsClientIntoTheNext`, and the last of `test_histories.py`. Only the script has `BoxOffice` in this race.

**Cost.** Three small objects for each payment. Not timed.

**Decisions.** `onlyIn(…).decide` ignored the history. Each history now has a `Decider` of its own, all of whose calls are tied. `ForkTest.norDoesADecision` failed before.
