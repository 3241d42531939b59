package io.kestrel.log.write;

/** The last entry of a log that its node knew to be committed. It counts only while the log has that term at that index. */
public record KnownCommit(long index, long term) {
    public static final KnownCommit NONE = new KnownCommit(0, 0);
}
