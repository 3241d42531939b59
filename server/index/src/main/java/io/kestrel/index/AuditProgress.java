package io.kestrel.index;

import io.kestrel.index.encoding.Varints;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.log.batch.ChainHead;
import java.nio.ByteBuffer;

/**
 * What an audit needs to go on after a restart. For one thread.
 *
 * <p>Each of the three parts names what it speaks of, and whoever resumes it checks that.
 */
public final class AuditProgress {
    /** From {@link ContentScan#place}, or no bytes. */
    public byte[] contents = {};

    public LogDigest digest = new LogDigest();
    /** The end of the log that the digest covers. */
    public ChainHead digested;

    /** The summaries of all names before this one have passed. No bytes until their audit has begun. */
    public byte[] nextTag = {};
    /** The fingerprint of the runs that those summaries were in. */
    public long runs;

    public AuditProgress(ChainHead origin) {
        digested = origin;
    }

    /** @param saved no bytes if there is none */
    public static AuditProgress decode(byte[] saved, ChainHead origin) {
        var progress = new AuditProgress(origin);
        if (saved.length == 0) return progress;
        var in = new Varints.Reader(saved);
        progress.contents = in.nextSized();
        progress.nextTag = in.nextSized();
        progress.runs = in.next();
        if (in.hasNext()) {
            progress.digested = ChainHead.readFrom(ByteBuffer.wrap(in.nextSized()));
            progress.digest = LogDigest.decode(in.nextSized());
        }
        return progress;
    }

    public byte[] encode() {
        var out = new Varints.Writer().addSized(contents).addSized(nextTag).add(runs);
        if (digest.encode() instanceof byte[] ofLog)
            out.addSized(digested.writeTo(ByteBuffer.allocate(ChainHead.BYTES)).array())
                    .addSized(ofLog);
        return out.take();
    }

    public void forgetLog(ChainHead origin) {
        digest = new LogDigest();
        digested = origin;
    }
}
