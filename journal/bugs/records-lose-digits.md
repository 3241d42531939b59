# `EventTypes` lost digits of a number, and cuts a `Timestamp`

## How it showed

A tester of the clients put a `BigDecimal` in a record's `Map<String, Object>`, and read it back as a double:
12345678901234567.89 becomes 1.2345678901234568E16. A `java.sql.Timestamp` comes back without its micro- and nanoseconds.

## Cause

The number is stored whole, but Jackson reads a fraction as a double unless the component's type says otherwise. The
`Timestamp` is written as a `Date`, so the log never has the rest.

## Fix

In an `Object` or a `Number`, a fraction is read as a `BigDecimal` if the nearest double does not print as that number. The
others stay Doubles, since JSON does not say which they were, and applications may cast them. So 80.10 is still read as 80.1.
What is written has not changed.

## The `Timestamp`

It stayed cut at first, since more digits would give the same record other bytes. It
[was fixed later](clients-store-something-else.md).

## Test

`EventTypesTest.aNumberOfNoDeclaredTypeKeepsTheDigitsThatADoubleWouldLose` and `aDoubleStaysOneAlsoAsJava17PrintsIt`.

## Cost

Code that casts such a number to `Double` now fails where it got a rounded one. Each such fraction is parsed twice.

## Review

A tester of the fix found that 88216004197038.91 still came back as 88216004197038.9, as did 1,376 of 20,000 amounts of 17
digits. The fix had allowed for a double that is printed with more digits than it needs, and such an amount looks the same.
That allowance now holds only for a number from 1E16 up in the notation of `Double.toString`, which no `BigDecimal` has: Java
19 changed the digits of some such doubles. A `JsonNode` had been overlooked, and now follows the same rule.
`aJsonNodeKeepsItsDigitsToo`, and the first test with its new amounts, fail without this mend.

It costs this: any other double that was written with other digits than the reader's Java prints, such as C's
0.10000000000000001, comes back as a `BigDecimal` of the value that was written.
