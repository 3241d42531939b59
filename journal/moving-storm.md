# A storm whose hot tag moves

## The problem

`storm-plain` has one hot tag and 10,000 winners, so it rewards making losers wait for their turn. It cannot show what that costs those who will never win, on a tag that has only just become hot.

## Options

| Rivals | Why not |
|---|---|
| Arrive steadily, for a code with many uses | A "no" is not true until the last use is sold, so its wait measures the rate of sales, as `storm-plain` does already. |
| Arrive steadily, for a code with few uses | It is sold out within milliseconds. Under 1% ever lose a race, and the p99 sees only plain reads. |
| **Arrive at once, for a code with few uses** | Chosen. All read that there is room, all append, and all but ten must be told "no". |

Each crowd has 2,000 buyers, five on each server, and waits run from its planned moment. The audit checks that each code sold exactly its uses, and that every "no" was true.
