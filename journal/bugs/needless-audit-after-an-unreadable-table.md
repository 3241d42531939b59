# A restart audited an index that had just passed an audit

**Found by** `DamageMatrixTest`, once in about ten runs: a replica with no damage warned of files that it had not checked.

**Wrong guess.** A race between a merge and the closing of the index. 9,450 openings and closings at random moments, on
starved cores, showed none. Nor did an undamaged trial after each of 280 trials of the index's files. Making the warning
name the table, and pairing the undamaged trial with `INDEX_TABLE Unreadable` alone, showed it six times in three minutes.

**Cause.** The trial before had made a table unreadable for a while. A start that had to read that table dropped the
mark, left the table out of the new record, and trusted the audit to report it. If the audit could read it, the mark came
back over a record that lacked a table, and the next start audited again.

**Fix.** A table that cannot be read into the record is damage, at once. The warning names the table that differs.

**Test.** `FileRecordTest.aTableThatCannotBeReadIntoTheRecordIsDamage`, which fails without the fix.
