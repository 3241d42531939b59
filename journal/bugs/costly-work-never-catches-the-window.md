# HANG5. Costly work never ended while others appended

**Found by** independent checks of follow-ups and the commit path, with `followup-costly-one-never-ends-under-load` and
`commit-wide-append-never-catches-the-window`.

**How it showed.** Under steady appends, a follow-up with a costly `unless` never ended, while `overdueMs` stayed near 0.
An append with 600,000 tags under a rule never settled.

**Cause.** By the time that their findings reached the serial step, the window had moved past them. Catching up took as
long again. A postponed follow-up's row kept only its new time. By reading, a follow-up whose batch could not be read also
stopped all behind it.

**Fix.** Once findings meet the window they join the `Waitlist`, and take in each slice that it forgets, so they are
never outrun again. Until then a costly follow-up is advanced without a pause, and a wide append asks only whether each
tag has moved. From format 5, a postponed row says when it first fell due. A range whose batch cannot be read is postponed.

**Tests.** `RuledTagsTest.aHotTagKeepsNoneFromBeingJudgedHoweverLongItWaits`, and `CostlyWorkTest`.

**Cost.** The serial step checks each waiting append against each slice, where it checked it once against those that were left.

## Rivals on many balances

An append was sent back for ever while rivals kept changing more of its balances than the serial step judges again. After
three rounds it now reserves its tags, and rivals are refused as overloaded until it is judged (`TagReservation`). A longer
serial step lost, since it would stop every writer. Keeping each tag's headroom lost, since it fails near the limits.

`CostlyAppendsSettleTest.anAppendIsJudgedThoughRivals…` ran out of its 60 s without the fix, and takes 6 s.

The price is that one writer can have others' appends to its ruled tags refused for five seconds in twenty. Follow-ups are
never kept out, and an append whose moved balances take over five seconds to count still waits for its rivals to pause.
A longer reservation would only move that wait to them. `TagReservationTest.oneWhoseRoundTakesSixSeconds…` is expected to fail.

An independent check found that it also reserved tags under no rule, such as the show's, and that a resend which was judged
at once did not end it. Both are mended. `TagReservationTest` covers the first. `ReservationEndsTest` covers the second, and
fails if only findings that were sent back end it. The check's script had seen refusals for 3 s after the commit, and now sees none.
