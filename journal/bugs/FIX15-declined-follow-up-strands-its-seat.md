# FIX15. A follow-up that a later rule declined stranded its seat, and nobody was told

**Found by** an independent check of a year's ordinary changes to a model.

**How it showed.** A seat was held with a release. A rule was then set that sums an amount which the release lacks. `rule check` passed. The release was declined, the
seat stayed held, and nothing was logged. In the same way, renaming `SeatPaid` let a pending release free a paid seat.

**Cause.** A rule was checked against the events, and not against what the store had promised to append. A decline left only a count, and the reason of the last one.

**Fix.** The leader refuses such a rule unless it is forced, and a check names the follow-ups. A declined one is logged, alerts, and is listed until it is retried or
dismissed: see [the design](../declined-follow-ups.md). The store cannot know that a type has been renamed, so [the guide](../../docs/modelling.md#changing-a-model) has a
recipe for that, in which each hold keeps the names that it was taken with.

**Tests.** `DeclinedFollowUpsTest` on three nodes, `DeclinedFollowUpCallsTest` for the protocols, the tokens and an import, and
`ModellingGuideTest.renamingThePaymentWhileReleasesArePendingFreesNoPaidSeat`.
