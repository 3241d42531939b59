# Two ways to spare the memtable a cache miss

`PostingLists.java` replaces the class of that name. It keeps a list's first four postings beside its size.
`touch-long-lists.patch` instead loads the ends of the long lists ahead of the appends.
Neither gained anything that could be measured: see [index-write-side.md](../../index-write-side.md).
