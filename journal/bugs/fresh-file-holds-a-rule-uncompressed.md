# A look-up in a fresh file read the first rule whole

`HugeRulesTest.aLookUpOfTheEntriesBeforeThemDoesNotReadThem` failed once flushes stopped compressing their postings: a look-up read 65,956 bytes, where it allows 4,096.
The first rule shares a block with the last tags, and only compression had kept that block small.

## Fix

A flush's file that holds rules is compressed, as a merged one is. The test is unchanged. A wide first rule that does not compress is still read whole, as it always was.
