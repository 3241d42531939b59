package io.kestrel.consensus.core;

/** How a request to the core, or by it, ended. */
public sealed interface Completion {
    Completion DONE = new Succeeded(0);

    /** @param index of the entry in question, or 0 */
    record Succeeded(long index) implements Completion {}

    /** The same request may work later, or elsewhere. */
    record TryLater(String reason) implements Completion {}

    /** The request is a mistake. */
    record Impossible(String reason) implements Completion {}

    /** This node has handed leadership over so that the new leader can do it. */
    record AskSuccessor(String leader) implements Completion {}
}
