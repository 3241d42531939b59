package io.kestrel.gateway.access;

import io.kestrel.model.AppendResult;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tokens that a node accepts now. */
public final class Tokens {
    private static final String SCHEME = "Bearer ";
    private static final Tokens NOT_ASKED_FOR = new Tokens();

    private record Entry(byte[] hash, TokenState token) {}

    private Map<String, TokenState> passesByHash = Map.of();
    private volatile List<Entry> entries = List.of();
    private volatile boolean areKnown = true;

    Tokens() {}

    /** Lets anyone do anything. */
    public static Tokens notAskedFor() {
        return NOT_ASKED_FOR;
    }

    /** Takes an Authorization header. No message ever quotes it. */
    public TokenState identify(@Nullable String authorization) {
        if (equals(NOT_ASKED_FOR)) return TokenState.ANYONE;
        if (authorization == null) throw unauthenticated("is missing; send 'Authorization: Bearer TOKEN'");
        byte[] hash = Token.hash(secretIn(authorization));
        boolean wereKnown = areKnown;
        TokenState found = null;
        // No early exit, so that the time taken says nothing about any hash.
        for (Entry entry : entries) {
            if (MessageDigest.isEqual(entry.hash, hash)) found = entry.token;
        }
        // Not final, since another node may know it.
        if (found == null && !(wereKnown && areKnown))
            throw new UnavailableException("this node cannot read its tokens; see its log", Duration.ofSeconds(1));
        if (found == null) throw unauthenticated("holds no token that this node knows; ask its operator for one");
        return found;
    }

    /** False while the node refuses every token, since it cannot tell which have been revoked. */
    public boolean areKnown() {
        return areKnown;
    }

    synchronized void forget() {
        areKnown = false;
        accept(List.of());
    }

    synchronized void replace(List<Token> tokens) {
        accept(tokens);
        areKnown = true;
    }

    private void accept(List<Token> tokens) {
        Map<String, Token> byHash = new HashMap<>();
        for (Token token : tokens) byHash.merge(token.sha256(), token, Token::intersection);

        Map<String, TokenState> earlier = new HashMap<>(passesByHash);
        Map<String, TokenState> passes = new HashMap<>();
        earlier.forEach((hash, token) -> token.change(
                byHash.get(hash) instanceof Token line && line.scope().equals(token.scope()) ? line : null));
        earlier.values().removeIf(TokenState::isRevoked);
        byHash.forEach((hash, token) -> passes.put(hash, earlier.getOrDefault(hash, TokenState.of(token))));
        TypeSet reserved = TypeSet.of(tokens.stream()
                .flatMap(token -> token.scope().ownKeys().patterns().stream())
                .toList());
        passes.values().forEach(token -> token.reserve(reserved));
        passesByHash = passes;
        entries = passes.entrySet().stream()
                .map(token -> new Entry(HexFormat.of().parseHex(token.getKey()), token.getValue()))
                .toList();
    }

    private static String secretIn(String authorization) {
        if (!authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
            throw unauthenticated("must be 'Bearer TOKEN'");
        return authorization.substring(SCHEME.length()).strip();
    }

    private static InvalidRequestException unauthenticated(String message) {
        return new InvalidRequestException(
                new AppendResult.Invalid(AppendResult.Invalid.Kind.UNAUTHENTICATED, "authorization", message));
    }
}
