# After a burst, new keys read files until the whole filter had grown

`ReadCostTest` showed it: 98 to 848 of 999 new keys read a file. Time-ordered keys all go to the last page. In a replay they come faster than pages are built,
so that page fills up until it lets most keys through. It was built again from its first key on, which helped the newest keys last.

## Fix

Once that page is down to 8 bits a key, the keys from the present on are cut off, and get a page of their own at once (`FilterBuilder.gapForNewKeys`).
The rest is built as before, and takes that nearly empty page in at its end.

Random keys fill all pages alike, so nothing can be put first for them.

## Test

`KeyFilterTest.afterABurstNewTimedKeysAreHelpedFirst`.
