package io.kestrel.gateway.access;

import io.kestrel.model.AppendResult;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One token's standing. Every call made with the token shares it, so a change reaches open streams at once. */
public final class TokenState {
    /** For where no token is asked for. */
    public static final TokenState ANYONE = new TokenState("", Grant.ADMIN, 0);

    private final Set<Runnable> onRevoked = ConcurrentHashMap.newKeySet();
    private final long hash;
    private volatile String name;
    private volatile @Nullable Grant grant;

    private TokenState(String name, Grant grant, long hash) {
        this.hash = hash;
        this.name = name;
        this.grant = grant;
    }

    static TokenState of(Token token) {
        return new TokenState(token.name(), token.grant(), HexFormat.fromHexDigitsToLong(token.sha256(), 0, 16));
    }

    /** The start of its secret's hash, which every node knows it by. */
    public long hash() {
        return hash;
    }

    /** Empty for {@link #ANYONE}. */
    public String name() {
        return name;
    }

    /** As the audit log names it. */
    String holder() {
        return name.isEmpty() ? "a caller with no token" : "token '" + name + "'";
    }

    public boolean grants(Grant needed) {
        return grant instanceof Grant held && held.compareTo(needed) >= 0;
    }

    /** For good: if its line comes back, that makes another state. */
    public boolean isRevoked() {
        return grant == null;
    }

    /** Runs {@code observer} at most once, on any thread. */
    public void whenRevoked(Runnable observer) {
        onRevoked.add(observer);
        if (isRevoked()) tell(observer);
    }

    public void forget(Runnable observer) {
        onRevoked.remove(observer);
    }

    private void tell(Runnable observer) {
        if (onRevoked.remove(observer)) observer.run();
    }

    /** Costs one volatile read. */
    void require(Grant needed) {
        Grant held = grant;
        if (held == null) throw withdrawn();
        if (held.compareTo(needed) >= 0) return;
        throw new InvalidRequestException(new AppendResult.Invalid(
                AppendResult.Invalid.Kind.FORBIDDEN,
                "authorization",
                "this token grants %s, and the call needs one that grants %s".formatted(held, needed)));
    }

    /** @param token null if it has been revoked */
    void change(@Nullable Token token) {
        if (token != null) name = token.name();
        grant = token == null ? null : token.grant();
        if (token == null) onRevoked.forEach(this::tell);
    }

    /** Not final, since the client may hold the token's successor. If not, its next call is turned away for good. */
    private static UnavailableException withdrawn() {
        return new UnavailableException(
                "this stream's token has been revoked; connect again with another", Duration.ZERO);
    }
}
