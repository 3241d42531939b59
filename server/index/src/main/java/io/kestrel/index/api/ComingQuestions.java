package io.kestrel.index.api;

/** Takes the names, in UTF-8, that a thread is about to ask an {@link IndexView} about. */
public interface ComingQuestions {
    /** As for {@link IndexView#lookUp}. */
    void key(byte[] utf8, int offset, int length);

    /** As for {@link IndexView#summarizeAfter}, or with 0 for the tag's whole history. */
    void tagAfter(long after, byte[] utf8, int offset, int length);
}
