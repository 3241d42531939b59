# A record lost the private fields of a subclass that was declared as `List`

**Found by** reading, as what [the fix for libraries' lists](record-with-a-librarys-list-is-refused.md) had left open.

**How it showed.** A basket with a private promo code, in a component of type `List`, was stored without the code.

**Cause.** Every hidden field of an undeclared class was taken for a library's machinery.

**Fix.** The default is turned round. Only the classes of listed libraries, such as Hibernate, Spring and Guava, have that excuse. A counter or flag with an accessor of its own name
counts as data too. Telling the application's classes by their jar or package was weighed, and dropped: it would pass a shared domain library, or a page of results with its total.

**Test.** `WholeOrRefusedTest.onlyALibrarysListOrMapIsStoredByItsElements`.

**Cost.** The list of an unlisted library is refused if it has a field that does not look like storage. The message says to copy it.

**What remained.** In a class that has its own storage, a private `int`, `boolean` or container with no accessor is taken for that storage. Reflection cannot tell an offset from a discount.

**So it no longer guesses.** Outside the listed libraries, a field passes only if it is null, holds exactly the elements, or is their `size`. A list of your own with an offset is refused until
that is `transient`. The rule had also refused LRU maps, which `d09e3105` stored: the one number of a class with `removeEldestEntry` passes, if it is named as a capacity.
`aHiddenCounterBesideAListsOwnStorageIsRefused` and `anLruMapIsStoredByItsEntries` failed before. TypeScript refuses every subclass, and Python takes only bytes or text.

**A regression,** found by an independent check: where the LRU class itself was declared, a larger map came back cut to the default capacity. Its entries must now fit a new one. The same test failed before.
