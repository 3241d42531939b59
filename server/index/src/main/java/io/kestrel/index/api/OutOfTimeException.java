package io.kestrel.index.api;

import io.kestrel.log.io.PageLoad;
import org.jspecify.annotations.Nullable;

/** A question was still walking postings when its {@code TimeLimit} ran out, or had to read a file that it may not. */
public final class OutOfTimeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient @Nullable PageLoad missing;

    public OutOfTimeException() {
        this(null);
    }

    public OutOfTimeException(@Nullable PageLoad missing) {
        super("the query ran out of time", null, false, false);
        this.missing = missing;
    }

    /** Null unless the question stopped for want of one page of tag summaries. Once that is loaded, it will probably get further. */
    public @Nullable PageLoad missing() {
        return missing;
    }
}
