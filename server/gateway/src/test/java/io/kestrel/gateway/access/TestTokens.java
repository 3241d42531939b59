package io.kestrel.gateway.access;

/** For the tests of other packages. */
public final class TestTokens {
    private TestTokens() {}

    public static TokenState granting(Grant grant) {
        return TokenState.of(Token.of("test", grant, Token.newSecret()));
    }
}
