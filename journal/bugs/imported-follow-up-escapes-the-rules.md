# An imported follow-up escaped the rules

**Found** by a review, on real processes. A card under a summing rule held 5, and a pending follow-up charged it 50. The source declined that. A cluster
imported from its export committed it, since an export had no rules and the follow-up was due before anyone could set them.

| Option | |
|---|---|
| Warn in the guide | No fix |
| Fire nothing until the first new append | An idle cluster would keep its seats held |
| A line for each change of a rule | Every export with rules would gain lines that today's programs do not expect, and an overlap would replay old changes |
| **One last line with the rules in force, from a cluster that has had follow-ups** | Chosen. Such exports have other lines than events already. The import writes only the difference, so a repeat changes nothing. |

**Left:** `kestrel salvage` prints batches, not a cluster's state, so its output has no such line.

**Test:** `ExportedFollowUpsTest.anImportedFollowUpIsJudgedByTheRulesOfItsSource`.
