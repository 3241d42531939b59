# A removed founder cannot be added again

## How it showed

A tester of the voting fixes saw by reading that schedule XV of [the independent check](../../lab/blackbox/README.md) adds the first node that it
removed again. If that is a founder, the change is refused, and the run fails with "the change never succeeds" (P65). The schedule is unchanged.

## Cause

The refusal is deliberate. [Old disks would not wait for such a founder](old-disks-revive-earlier-voters.md), and a seat was sold twice that way.

## Fix

None yet. The refusal stays, since the lost sale was worse, and a new id always works. What is left to try is to refuse less. A founder that
returns alone, while every voter is present, may be safe. The model has to show for which orders of changes that holds.

## Test

`vote-removed-founder-is-refused` in [lab/known-bugs](../../lab/known-bugs/README.md) is expected to fail.
