# Java's client stored a record in part

**Found by** an independent check of the clients (`java-record-is-stored-in-part`).

**How it showed.** A list and a map with a field of their own were committed without it. A relative `File`, a `TimeZone` with its own rules and a
`Locale` with two extensions came back changed.

**Cause.** `LossGuard` checked beans and five listed types, and passed everything else. The record was read back, but never compared.

**Fix.** The list is turned round. A value of the JDK is either known to be written whole, or is read back and compared. A class that is written as
a list, map, number or the like is refused if it adds a field (`OwnFields`). Also refused: `Properties` with defaults, and an `InetAddress` with a name.

| Option | Verdict |
|---|---|
| Compare the whole record after reading it back | Arrays and beans have no `equals`, an `Object` comes back as a map, and a list's `equals` misses its fields. |
| Refuse every collection class that has a field | It refuses the lists of libraries, whose fields hold the elements. |
| **Tell storage from other fields** | Chosen. A subclass of a concrete JDK collection has no need of any field. In a class with its own storage, private `int`s, `boolean`s and containers with no getter pass. One of those that means something else is still not noticed. |

TypeScript had the same hole: a subclass of `Array` with private fields, and a `Date` or `URL` with added fields. Python takes only bytes or text.

**Tests.** `WholeOrRefusedTest` (two tests) and `data.test.ts`, which fail without the fix.

**Cost.** Such records are refused. Each `File`, `Locale`, `TimeZone`, `URI` or `Currency` is parsed once more. The bytes of accepted records are the same.

**Later.** This rule [refused the lists of JPA, and was narrowed](record-with-a-librarys-list-is-refused.md).

**With the fix taken out.** Both Java tests fail without the checks of own fields and of values that come back. TypeScript's was not tried.
