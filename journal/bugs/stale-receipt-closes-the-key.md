# LOSS4. A stale receipt closed the order's key for good

**Found by** an independent check of the clients, with `client-stale-receipt-closes-the-orders-key-for-good`.

**How it showed.** A worker appended a ticket under a key made from the order, with its receipt. After a change of
leader that was Declined, rightly. But so was every later delivery's append, and the ticket could never be issued.

**Cause.** `Sequencer.admit` closed the key as for any Declined, though the reason belongs to one delivery.

**Fix.** That Declined is not recorded. A receipt that has ended never holds again, so it is final by itself, like a
Conflict. Keys that are closed already stay so. The fault run's checker took every Declined for a closed key. It now
requires of this one that the request's events are never in the log, as it did before, and nothing of the key.

**Test.** `DeclinesTest.anEndedReceiptLeavesTheKeyToTheNextAttempt` failed without the fix.

**Cost.** None. A leader of the earlier release still closes the key, until it is upgraded.

**With the fix taken out.** The test fails when a stale receipt closes the key again.
