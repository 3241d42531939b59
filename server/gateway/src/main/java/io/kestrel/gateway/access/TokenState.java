package io.kestrel.gateway.access;

import io.kestrel.model.AppendResult;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.TypePatterns;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One token's standing. Every call made with the token shares it, so a change reaches open streams at once. */
public final class TokenState {
    /** For where no token is asked for. */
    public static final TokenState ANYONE = new TokenState("", Grant.ADMIN, 0, Scope.UNLIMITED);

    /** Or all that were refused would come back for the one next turn. */
    private static final long LEAST_RETRY_NANOS = 100_000_000;

    private final Set<Runnable> onRevoked = ConcurrentHashMap.newKeySet();
    private final long hash;
    private final Scope scope;
    private final boolean limitsTypes;
    private final @Nullable RequestRate rate;
    /** The own keys of all tokens, this one included. */
    private volatile TypeSet reservedKeys = TypeSet.NONE;

    private volatile String name;
    private volatile @Nullable Grant grant;

    private TokenState(String name, Grant grant, long hash, Scope scope) {
        this.scope = scope;
        this.limitsTypes = scope.limitsTypes();
        this.rate = scope.rate() == Scope.ANY_RATE ? null : new RequestRate(scope.rate(), System.nanoTime());
        this.hash = hash;
        this.name = name;
        this.grant = grant;
    }

    static TokenState of(Token token) {
        return new TokenState(
                token.name(), token.grant(), HexFormat.fromHexDigitsToLong(token.sha256(), 0, 16), token.scope());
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

    /** It never changes, so a stream's query is checked once. Another scope makes another state. */
    Scope scope() {
        return scope;
    }

    public TypePatterns readableTypes() {
        return scope.reads().given();
    }

    public boolean limitsTypes() {
        return limitsTypes;
    }

    void reserve(TypeSet keys) {
        reservedKeys = keys;
    }

    public boolean mayMeetOthersKeys() {
        return !scope.appends().isAll() || (!reservedKeys.patterns().isEmpty() && !grants(Grant.ADMIN));
    }

    /** Whether the key may be another service's, so that this token must not be the first to use or close it. */
    public boolean isAnothersKey(String key) {
        if (!mayMeetOthersKeys() || scope.ownKeys().contains(key)) return false;
        // A token that may append anything is trusted with whatever nobody has reserved.
        return reservedKeys.contains(key) || !(scope.appends().isAll() || UnguessableKeys.include(key));
    }

    public boolean trySpendRequest() {
        return rate == null || rate.tryAcquire(System.nanoTime()) == 0;
    }

    /** @throws UnavailableException if one more request would exceed its rate */
    public void spendRequest() {
        long waitNanos = rate == null ? 0 : rate.tryAcquire(System.nanoTime());
        if (waitNanos > 0)
            throw new UnavailableException(
                    "this token is over its rate of " + scope.rate() + " requests a second",
                    Duration.ofNanos(Math.max(waitNanos, LEAST_RETRY_NANOS)));
    }

    /** Each member of a group counts as a request, and the first has been counted. */
    public void spendOnGroupOf(int members) {
        if (rate != null) rate.add(members - 1);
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
        if (equals(ANYONE)) return;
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
    static UnavailableException withdrawn() {
        return new UnavailableException(
                "this stream's token has been revoked, or given another scope; connect again", Duration.ZERO);
    }
}
