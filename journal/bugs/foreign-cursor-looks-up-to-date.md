# A read from another history's cursor was empty, and had a head

**Found by** an independent check of cursors.

**How it showed.** One backup was restored twice. A till of `eventsourcing-umadb` loaded a card with 100 in the second history, and was then
pointed at the first. It read on from its cursor, got no events and a head, and charged 50. The card held 40.
A restore that follows a history whose founder's clock was ahead gives the same numbers, and so does a rehearsal beside an unforked cluster.

**Cause.** The present history's range of cursors has no upper end, so a cursor with a later base converts to a position beyond the head.
A condition refuses that. A read took it for "nothing new", and UmaDB's subscription skipped everything until the log got there.

**Fix.** After a fork, and for any number that can only be a cursor, an answer must reach the read's `after` (`Numbering.reaching`).
One that falls short is asked for again, fresh, and is Invalid if it still does. It holds for named positions too, since our clients
convert before they send. Having each client check would have been three guards more, and left out those of `e82adefd`.

**Tests.** `CursorGuardTest.aCursorOfAHistoryWithALaterBase…`, its namesake in `UmaDbTest`, and `TagReadsTest.afterAForkAReadFromBeyondTheHead…`.
