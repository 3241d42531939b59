# A getter that converts changed the stored value

**Found by** an independent check of the Java client (`java-getter-that-converts-changes-the-stored-value`).

**How it showed.** A class kept cents in `amount`, and `getAmount` gave euros. 8050 came back as 80.

**Cause.** `LossGuard` trusted any getter of a field's name.

**Fix.** The getter's value is compared with the field's, in records too. If a plain value or a collection's size differs, the object is read back, and refused unless the field returns.
Other objects are not compared, since a defensive copy without `equals` would be refused.

**Test.** `WholeOrRefusedTest.aFieldThatItsGetterConvertsIsRefused`.

**Cost.** Each getter is called twice. Not timed.

**With the fix taken out.** The test fails when no getter is compared with its field.
