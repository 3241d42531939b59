# The audit of the index took a third of a core

## How it showed

The guide said that the scrubber works a tenth of the time at most. Under load it took 32% of a core on each node, and more after a start.

## Cause

`ReadThrottle` rests nine times as long as a step took, but counts at most 50 ms of it, so that a pause of the process is not taken for work. A step of the audit looks up thousands of entries, and takes several times that.

## Fix

`AuditBudget` charges each step up to a second, against a share of the time that has passed. See [what the scrubber costs](../scrubbing-cost.md).

## Test

`AuditBudgetTest.itGetsItsShareHoweverLongItsStepsAre`, with steps of 300 ms.
