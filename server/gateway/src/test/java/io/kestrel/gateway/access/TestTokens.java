package io.kestrel.gateway.access;

import java.util.stream.Stream;

/** For the tests of other packages. */
public final class TestTokens {
    private TestTokens() {}

    public static TokenState granting(Grant grant) {
        return TokenState.of(Token.of("test", grant, Token.newSecret()));
    }

    /** Makes {@code tokens} accept just these secrets, each for appending. */
    public static void accept(Tokens tokens, String... secrets) {
        tokens.replace(Stream.of(secrets)
                .map(secret -> Token.of(secret, Grant.APPEND, secret))
                .toList());
    }

    public static Tokens none() {
        return new Tokens();
    }
}
