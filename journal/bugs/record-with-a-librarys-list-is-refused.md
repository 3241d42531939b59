# A record with a library's list or map was refused

**Found by** an independent check of [the fix for lost fields](record-loses-a-collections-field.md) (`java-record-with-a-librarys-list-or-map-is-refused`).

**How it showed.** `encode` threw for a `List` or `Set` from a JPA entity, and for a `Map` from `JdbcTemplate`, though no data would have been lost.

**Cause.** `LossGuard` judged the value's own class, and guessed which fields are machinery. A session or a locale did not look like it.

**Fix.** A field counts only if it is public, or if the declared type has it, at any depth of its type arguments. No better guess exists: a map's
`getLocale()` looks exactly like a basket's `getPromoCode()`.

**Test.** `WholeOrRefusedTest.whatIsDeclaredAsAListOrAMapIsStoredByItsElements`. An older assertion demanded the refusal, and now declares its subclass.

**Cost.** A subclass that is declared as the JDK's type or as `Object` comes back without the fields that are not public, as it did before that fix.
