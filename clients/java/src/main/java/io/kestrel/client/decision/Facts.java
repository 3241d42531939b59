package io.kestrel.client.decision;

/** The values of the facts that a decision was {@linkplain Decision#given given}. */
public interface Facts {
    <T> T get(Fact<T> fact);
}
