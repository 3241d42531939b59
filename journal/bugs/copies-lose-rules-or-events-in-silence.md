# A restore, a promotion or an import lost rules or events in silence

**Found by** independent checks of the runbooks and of imports. A cluster that was restored from before its first rule sold a seat twice. A
replica that had missed a restore revived the old history. A cluster served 3 of 10 imported events with no failed command. A copy of an
archive without `histories/` passed its check.

**Cause.** Each command took what its source could not show for granted.

**Fix and tests.** [Each now asks, or assumes the worst](../stating-what-may-be-lost.md).
