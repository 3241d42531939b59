package io.kestrel.index.api;

/** One entry of the sorted table that the log's {@code RowSet} and {@code RowRemoved} records maintain. Neither array may be changed. */
@SuppressWarnings("ArrayRecordComponent")
public record Row(byte[] key, byte[] value) {}
