# A second guard replaced the first

## How it showed

`append.within(sixAFan).within(code)` sold a fan eight tickets, and `append.onlyIf(unsold).onlyIf(other)` sold a seat
twice. A second `Limit.less` or `Rule.less` dropped the first in the same way.

## Cause

These methods replaced their field, while `Decision.within`, which reads the same, adds to it.

## Fix

All four add. `GroupDraft`, which relied on replacing, builds its member anew. The Python and TypeScript clients take
whole lists, and have no such methods.

## Test

`GuardsTest`, which fails without the fix. Every client runs the scenario `keepsEveryGuardThatItIsGiven`, for which the
Java runner gives one guard at a time.

## Cost

Code that moved a clause forward by calling `onlyIf` again now keeps the old clause too, and gets a Conflict.

## Review

By reading the builders and encoders of all three clients, one sibling was found. The TypeScript client took for `limits`
anything that has a `map`, such as an iterator, and then sent none. That is now a `TypeError`, with a test in
`write.test.ts` that fails without it. The two changed tests of `FindingsTest` build the same appends as before.
