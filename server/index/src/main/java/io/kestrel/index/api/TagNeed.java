package io.kestrel.index.api;

/**
 * What an index has learned of the look-ups of the tags that begin alike. It is a hint, and changes no answer.
 *
 * @param prefix as the index spells names
 * @param isForCounts whether they ask for counts. If not, they ask for tags that were never used.
 * @param lookUps lately
 * @param misses some look-ups from when the tags were not in memory
 * @param reads how many of those needed the disk
 */
@SuppressWarnings("ArrayRecordComponent")
public record TagNeed(byte[] prefix, boolean isForCounts, int lookUps, int misses, int reads) {}
