# Saving the filter of keys could fill the disk

A review found it by reading. A first build saves each page as it is made: 27 GB at 30 billion events, whatever the free space. Once the disk was full,
it tried again four times a second, and took the log's room each time.

## Fix

As with the tag summaries, the saved pages never take more than they leave free. A page that is not saved answers from memory, and is built again after a start.

## Test

`FullDiskTest.aFilterOfKeysThatDoesNotFitLeavesTheLogItsRoomAndIsSavedOnceItDoes`, on a real file system of 40 MB.
