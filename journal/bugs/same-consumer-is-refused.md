# The same consumer was refused at the next start (WRONG13)

Found by an independent check of the clients.

A service created its consumer at each start, with its types in a set. Later starts were Invalid, with the advice to delete
it. `StoredConsumer.changedTo` compared lists in order. It now compares items, types and tags as sets, and keeps the stored
query. `ConsumerCommitTest.theSameQueryInAnotherOrderIsTheSameConsumer` shows it.

**With the fix taken out.** The test fails when queries are compared in order.
