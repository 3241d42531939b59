# A decision that was Declined for its receipt committed later

**Found by** an independent check of the change that leaves a stale receipt's key open (`java-decision-declined-for-its-receipt-commits-later`).

**How it showed.** A worker's decision returned `Declined("seat taken")`, and its redelivery was Accepted under the same key.

**Cause.** `Decision.reasonFor` gave every Declined to `whenDeclined`, though an ended receipt had stopped being final for the key.

**Fix.** That answer is `Failed`. Python and TypeScript hand over the store's own answer, which names the receipt, so only their guides needed the exception.

**Test.** `DecideKeysTest.anEndedReceiptIsNoFinalNo`.

**Cost.** A program that looked for a `StaleReceipt` in `whenDeclined` finds it in `Failed.answer()`.
