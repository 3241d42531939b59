package io.kestrel.node.importing;

/** Hears how the long steps of an import are going, apart from the reading of its source. */
public interface ImportProgress {

    /** Comes often. {@code total} is 0 if it is not known. */
    void step(String doing, long done, long total);

    void warn(String text);
}
