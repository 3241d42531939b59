# `EventTypes` refused whole objects, and changed a path and a pattern

**What happened.** The check for lost fields went by names. It refused a class whose getter `getName` shows the field `mLabel`, which
`2f8ca06c` stored whole, and advised adding a getter. A review of some fifty kinds of value also found two that were changed silently:
a relative `Path` was stored as an absolute one, under the writer's working directory, and a `Pattern` lost its flags.

**Fix.** If a class has as many other properties as it has fields that no property names, each object is read back, and those fields are
compared. Any other such class is refused as before. Comparing there too would pass a hidden field until it first changed, which might
be in production. The path and the pattern are refused.

**Test.** `WholeOrRefusedTest`.
