package io.kestrel.gateway.access;

/** What one call rests on. It is checked when the call begins, and again before each piece of a long answer. */
public record Permit(Pass pass, Grant needed) {
    public Permit require() {
        pass.require(needed);
        return this;
    }
}
