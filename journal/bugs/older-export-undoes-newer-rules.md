# An older export of d09e3105 undid a newer one's rules

**Found** by reading. Two exports end at the same event, and a rule was set between them. Importing the older one last removed the
rule, with exit code 0.

**Cause.** Their list of rules has no place in the log. The import doubted it only in a file with no event at all.

**Fix.** This had been given up, since the files cannot show their order. But they can be refused. A list that follows the last
event of earlier runs is held back until something new follows it. If nothing does, it may only add rules, and the message says
how to insist.

**Test.** `ImportedRecordsTest.ofTwoExportsThatEndAtOneEventNeitherUndoesTheOthersRulesUnasked`.

**Cost.** Such an export that only alters or removes a rule needs a second command.
