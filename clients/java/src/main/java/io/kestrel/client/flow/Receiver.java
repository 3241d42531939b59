package io.kestrel.client.flow;

/** Hears how a call has ended, once. A decision's calls end here with no future in between. */
public interface Receiver<T> {
    void onAnswer(T answer);

    /** Only reads fail. Every end of an append is an answer. */
    default void onFailure(Throwable why) {
        throw new IllegalStateException("this call cannot fail", why);
    }
}
