# A cut during a look at other histories stopped a voter

**Found by** `DamageMatrixTest`, once, on a busy machine: "INDEX 78 is not within the log's 1..76".

**Cause.** A voter without a leader reads its log's end, and then the chain there, to compare with its peers' histories. A
new leader cut the log between the two, and the exception was fatal.

**Fix.** That round is given up, as it is for damage, and the next one reads the end again.

**Test.** None. The window is two calls wide, and no test can hold it open.
