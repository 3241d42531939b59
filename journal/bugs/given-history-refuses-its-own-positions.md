# After a true vouch, a client with `history` refused its own positions

**Found by** an independent check of [the fix for lost checkpoints](lost-checkpoint-passes-on-a-retry.md) (`given-history-stops-axon-and-views-after-a-true-vouch`).

**How it showed.** An application started after a true vouch with its `history` unchanged. Every Axon command but the first failed with `OTHER_HISTORY`, and so did a view's `retryParked`.

**Cause.** That fix took every position from a caller for one of the given history. Axon, views, `BoxOffice` and any read-then-append pass positions of the present one.

**Fix.** A position's history goes with the object, not with its number. Java remembers by identity each `head` and `last` that it hands out, and Python returns a subclass of `int`.
Both do so only once the given history has been left. Axon, views and `BoxOffice` name the history of their other positions, with `positionIn`.

Going by the number again after plain vouches was weighed and dropped. A new client cannot tell a true vouch from a false one, so a stored `after` could pass over a sale.

**Tests.** `ForkTest` and `test_histories.py` ("takes back its own positions"), and `ViewHistoryTest.aClientThatWasGivenTheEarlierHistory…`. The script alone covers Axon. No test has `BoxOffice` with an earlier `history`.

**What remains.** TypeScript's positions are primitive numbers, so its read-then-append is refused until `history` is updated. So are an event's position and a delivery's `through`, unless
their history is named. Axon's consistency marker names no history, and is taken for the client's own if the client has seen that far.

**Cost.** One weak map entry for each answer, while `history` is outdated. Not timed.
