# A token with a read scope could not repeat a decision

**Found by** an independent check of the clients (`client-scoped-token-cannot-repeat-a-decision`).

**How it showed.** The repeat of a committed order failed in all three clients.

**Cause.** They read the key's events with a query for everything, which a scope forbids.

**Fix.** When that read is forbidden, the client decides again on the old facts, and resends those events with the key.
The store compares them, as for any resend. The resend has a deadline in 1970, so it cannot commit even in a history
that lacks the key. Reading by the verdict's types was the other option, and fails for a token that appends a type that
it does not read. Resending for every token would have made a repeat need a leader where it needed none.

**Test.** `ScopeLeaksTest.aDecisionCanBeRepeatedByAnotherTokenThatOnlyAppendsItsEvents` failed without the fix.
`ClientScenarios.staysWithinItsTokensScopeAndWaitsOutItsRate` has the case for each client.

**Cost.** Such a repeat takes two more calls, and leaves one denial in the audit log. Its follow-up is compared too, and
`KeyReused` has no events.

**Still open.** Axon's `tokenAt` searches by time over all types, and is forbidden under `--read-types`.

**With the fix taken out.** `ScopeLeaksTest`'s case fails when a forbidden read ends the replay. Python and TypeScript were not tried.
