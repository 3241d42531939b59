# A test's right disk lacked an archived election

`RightDiskTest.oneRightDiskThatReachesTheArchiveGivesItTheVerdict` failed in two full runs, and passed alone.

The rig stopped n1 first, and took its disk for one that holds the archive's end. In the failed run whose log was read, n1 led through entry 14 and handed over. The
elections of n2 and n3 made entries 15 and 16, and on busy cores the archiver had time to upload them. So no running voter held the archive's end, and both
waited for the third and said so, as docs/archive.md promises.

The rig now stops the followers first, so that no election follows the sales. No assertion or limit changed.
