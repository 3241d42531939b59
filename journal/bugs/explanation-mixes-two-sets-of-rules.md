# An explanation mixed two sets of rules

**Found by** schedule F7 of `lab/blackbox`, on five voters with seed 668812: two of 213,195 calls broke `P39`.

**How it showed.** `/v1/explain` said "declined" and listed no balance. Another said "committed" beside a balance that did
not hold.

**Cause.** [The dry run](WRONG14-explain-was-a-second-judge.md) gave the verdict, and a second call then fetched the rules for the figures, at that
head or later. A rule could change in between. Asking for exactly that head would not have helped, since a change of rule
takes no position.

**Fix.** The dry run returns the rules that it used, and the second call is gone.

**Test.** `ExplainTest.itsFiguresComeFromTheRulesThatItsVerdictDid` failed before the fix.
