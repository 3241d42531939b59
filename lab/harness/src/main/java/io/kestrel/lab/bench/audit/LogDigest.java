package io.kestrel.lab.bench.audit;

/** A stretch of one node's log in three numbers, so that copies on other machines can be compared without being sent. */
public record LogDigest(long head, long events, long sum) {
    /** Reads all that follows {@code after}, up to a fresh head. */
    public static LogDigest of(LogCopy copy, long after) {
        long head = copy.head();
        var digest = new SubscriberDigest.Digest();
        copy.read(after, head, stored -> digest.add(Fingerprints.placed(stored)));
        return new LogDigest(head, digest.count, digest.sum);
    }
}
