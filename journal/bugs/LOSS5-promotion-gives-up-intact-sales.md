# LOSS5. A promotion gave up sales that it could keep

Found by independent checks of promotion and of the runbooks. The last two rows came from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One bit in a replica cost 100 intact sales (`promote-one-bad-bit-gives-up-intact-sales`) | Any damage made `Promotion` demand the log up to there from the archive. Damage inside a finished segment was not seen at all. | `LogMender` reads the whole log, and fills just the holes with the log's own repair. What stays damaged, or is lost at the end, is named, with exit code 1. | `DamagedPromotionTest` |
| One bit in the archive, in a sale that the replica had, cost all later ones (`promote-needless-archive-damage-gives-up-later-sales`) | `ArchiveReader` walked each segment from its start. | `RecordSearch` finds the needed entry beyond the damage. If that entry is damaged, any other segment that holds it is tried. A check still stops at all damage. | `NeedlessDamageTest`, `DamagedPromotionTest` |
| `init` failed for good (`promote-one-bad-bit-blocks-the-founding`) | `Bootstrap.catchUp` stopped at the first voter that failed. | A voter gives what precedes its damage, and all are asked until none has more. | `DamagedPromotionTest` |
| A broken-off copy passed for whole (`known-promotion-takes-a-broken-off-archive-for-whole`) | Only a restore called `requireFinished`. | A promotion does too, unless `--through` lies within what it has. | The same |
| A history that a restore had undone came back (`runbook-promotion-after-a-restore-revives-the-old-history`) | The replica knew that in memory only, and the message sent the operator to the old archive. | The empty file `superseded`, and a message that names the restore. `--revive` overrides it, since the replica may be the only copy left after a mistaken `init`. | The same |
| A repair from the archive stopped at needless damage, and advised deleting the segment | The same reader, with a check's advice | The same search. No message advises deleting a segment. | `NeedlessDamageTest` |
| Ten garbled answers condemned a sound archive | Headers and listings were judged by a count of tries, and so were blocks if the garbage was the same each time. | Answers that change, or that come with a wrong header, are a failure of the store. An object of which nothing makes sense is asked for during five seconds. | `DamageOnTheWayTest` |

Waypoints would have spared the search, but a restore has none, and they are too far apart to step over one block.

## Cost, and what is left

A promotion reads the whole log, on all cores. That was not measured at full size. Reading less was the bug: the new cluster
has a new archive, so nothing could mend the entry later.

- A block of the archive is 16 KiB, and every entry that touches a damaged one is lost to that segment.
- [Five more cases](LOSS5-what-was-left.md) were fixed later.
- A replica that was down from before a restore, and is promoted with the old archive, cannot know.
