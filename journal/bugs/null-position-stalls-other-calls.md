# A null position in Java stalled the appends beside it

**Found by** an independent check of the clients (`java-null-position-stalls-other-calls`).

**How it showed.** Twenty sound appends that shared a message with it waited out their timeout.

**Cause.** `Clause` took null. Encoding it threw, and the whole message was lost.

**Fix.** `Clause`, `Selection`, `Read`, `Group` and `Consistency` refuse null where they are made. If encoding throws for another reason, that request is taken out of the message and is Invalid.
Python and TypeScript send each request alone.

**Test.** `GuardsTest.aNullIsRefusedWhereTheRequestIsMade`. No valid model reaches the second guard.

**Cost.** None.

**With the fix taken out.** The test fails when `Clause` takes a null.
