# Importing follow-ups' ends a second time blocked the folder

`kestrel read --export --after HEAD` prints the follow-ups that have ended since the last event, each time that it is run.
A review imported such a file twice. The second run failed with "The source is empty", and no node would start on the
folder until another run had succeeded.

A source counted as empty unless it had an event, or an end that was new. Now any end counts, as any event does.

The test is `ExportedFollowUpsTest.aSourceOfNothingButEndsCanBeImportedAgain`.
