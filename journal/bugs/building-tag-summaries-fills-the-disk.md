# Building the tag summaries could fill the disk, again and again

A review found it by reading. A merge of runs looked at the free space first, but a build did not. After an upgrade, a copy or a restore, a node with less
room than its summaries need (140 GB at 30 billion events) wrote until the disk was full, deleted its draft, and began again ten seconds later. The log
refuses appends on a full disk, and all voters have about the same room.

## Fix

A build or a merge is given up once its draft is larger than the space that is left. A build then logs how much room it waits for: half as much again as it had.
The postings answer meanwhile. We did not estimate the size in advance, since RocksDB's bytes say little about the number of tags.

## Test

`FullDiskTest.tagSummariesThatDoNotFitLeaveTheLogItsRoomAndAreBuiltOnceTheyDo` in `server/index`, on a real small disk.
