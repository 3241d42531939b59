# An audit kept the memory of runs that were merged away

A review found it by reading. An audit retains the runs of tag summaries that it began with. Their filters, fences and blocks stayed on the heap with them,
outside any limit, while their successors were given the whole limit again. At 30 billion events an audit takes many hours, and one merge into the oldest run
would have added 9 GiB to a heap of 24, of which the index already has 14. That is arithmetic: no node was run out of memory.

## Fix

A run lets go of its memory when it leaves the chain (`Run.retire`). The audit reads the file anyway.

## Test

`RunTest.anAuditKeepsRunsReadableThatAreMergedAwayButNotTheirMemory`.
