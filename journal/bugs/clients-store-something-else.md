# Clients stored something other than they were given

## How it showed

The TypeScript client committed a nested `Set` or `Map` as `{}`. `EventTypes` cut a `java.sql.Timestamp` to the
millisecond. A search for the same kind found more:

| Client | Given | Stored |
|---|---|---|
| TypeScript | `NaN`, an infinity, an invalid `Date`, `undefined` or a function in an array | `null` |
| TypeScript | an `Error`, a `RegExp`, an instance with private fields, a symbol as a key | without that part |
| Java | half of a surrogate pair in `Data.of` | `?` |
| Java | a class with a field that has no getter; a component whose type is an interface | without the field, or the kind |
| Java | a record or a list as a map's key | its `toString` |
| Java | a `java.sql.Time`, a `java.sql.Date` or a `Calendar` | without its milliseconds, time of day or zone |
| Python | metadata with a name twice, as in a list of pairs, or as `str` and `bytes` | one of the values |
| Python | `b""` as the key | a new key for each attempt |

## Cause

Each left the encoding to a library that prefers a result to an error. TypeScript checked only the top level.

## Fix

A `Timestamp` has nine digits if it needs more than three, and otherwise the bytes that it had. Everything else is
refused before it is sent. To convert a `Set` into an array would be a guess, and the reader would not get a `Set` back.

`EventTypes` reads each record back once. To compare the result with `equals` would have been the one rule for all, but
arrays, and a `Long` in an `Object`, differ although they are stored whole. So the partial writes are refused by kind.

JavaScript cannot see private fields. An instance passes if it has `toJSON`, or if its class has no method or getter
through which a private field could matter.

## Test

`WholeOrRefusedTest`, `data.test.ts` and `test_events.py`.

## Cost

A keyed append with a finer `Timestamp` that is first sent before the upgrade, and again after it, gets `KeyReused`,
which names the positions that it committed. An instance with methods and only public fields was whole, and now needs
`{ ...instance }`. `encode` also parses what it wrote; that was not timed.
