# The check after bundles, spares, balances and reads by time

## What changed in the check

- [The list](../lab/blackbox/PROMISES.md) has seventeen more promises, P211 to P227.
- Every run now asks each node for balances by prefix, resumes them on other nodes, and reads and subscribes by time.
- Q1 is new: the leader swaps in three spares under the rush and power loss. So is B5, whose bursts of 2,000 appends on one
  tag meet the gate for crowds. Other schedules leave those bursts off, since they hold up the recorder's other calls.
- K1 tries `Balances` and `DeclareEmptied` with every token.
- **One comparison was wrong, and was replaced.** `P170` held the whole of `newest` against a position and a type. Since
  `ec4d7879` HTTP also gives a cursor there, as `openapi.yaml` says, and no schedule with the rush had run since. The position
  and type are compared as before, and the cursor must now equal the position in a run with no fork.

Fifteen forged answers for the new checks, and three for `P170`, were put into the record of Q1x3. Each was caught.
