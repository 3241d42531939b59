package io.kestrel.client;

/** Throws a checked exception where none is declared, as any code in Kotlin or Scala may. */
final class Undeclared {
    private Undeclared() {}

    @SuppressWarnings("unchecked")
    static <T extends Exception> RuntimeException thrown(Exception checked) throws T {
        throw (T) checked;
    }
}
