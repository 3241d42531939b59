# A backslash joined the next setting to a folder's name

**What happened.** `data=/big\` above `archive=/backups` gave the folder `/bigarchive=/backups`, and no archive. Two settings on one line
did the like. Both were caught only where spaces stood around the `=`.

**Fix.** A line may be continued only after a comma or the `=`. A word with `=` within a value is refused, unless it follows a comma, as in
a list of voters.

**Test.** `NodeOptionsTest.aSettingThatWouldBeTakenForAnotherFolderIsRefusedWithItsCause`.
