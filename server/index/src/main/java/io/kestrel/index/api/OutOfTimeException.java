package io.kestrel.index.api;

/** A question was still walking postings when its {@code TimeLimit} ran out, or had to read a file that it may not. */
public final class OutOfTimeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OutOfTimeException() {
        super("the query ran out of time", null, false, false);
    }
}
