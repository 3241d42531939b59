# Every restore and promotion states its rules

`always-stated.patch` makes `restore --parent-dead` and `promote --old-voters-stopped` refuse every source unless `--rules`, `--keep-rules` or
`--no-rules` is given, and removes their search for a rule. The two expected failures of `RestoreDefaultsTest` then pass.
[The bug's file](../../bugs/WRONG1-promotion-sells-before-the-rules.md#the-default) says why it was not kept at first.
It has [since been applied](../../stating-what-may-be-lost.md#rules).
