package io.kestrel.gateway.access;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Says in the node's log who used admin rights, and who was turned away. It knows tokens by name, never by secret. */
public final class AuditLog {
    static final int DENIALS_PER_WINDOW = 20;
    static final Duration WINDOW = Duration.ofMinutes(1);

    /** A backup calls this once for each page. */
    private static final String BACKUP = "kestrel.v1.Admin/Batches";

    private static final int LONGEST_QUOTE = 500;

    private final Consumer<String> log;
    private final LongSupplier nanoTime;

    /** By token, so that a flood of unauthenticated calls cannot hide what the holder of a token tries. */
    private final Map<String, RateLimit> denials = new ConcurrentHashMap<>();

    private final Map<String, RateLimit> backups = new ConcurrentHashMap<>();

    public AuditLog() {
        this(LoggerFactory.getLogger(AuditLog.class)::info, System::nanoTime);
    }

    AuditLog(Consumer<String> log, LongSupplier nanoTime) {
        this.log = log;
        this.nanoTime = nanoTime;
    }

    /** @param token null if the caller showed no token that this node knows */
    public void denied(@Nullable TokenState token, String call, @Nullable SocketAddress from, String reason) {
        String holder = token == null ? "a caller with no known token" : token.holder();
        long skipped = denials.computeIfAbsent(holder, _ -> new RateLimit(DENIALS_PER_WINDOW))
                .tryAcquire(nanoTime.getAsLong());
        if (skipped < 0) return;
        log.accept("Denied %s to %s at %s: %s%s"
                .formatted(
                        printable(call),
                        holder,
                        host(from),
                        printable(reason),
                        skipped == 0 ? "" : " (%,d earlier denials were not logged)".formatted(skipped)));
    }

    /** @param arguments from {@link AuditedArguments} */
    void adminCall(Permit permit, String arguments) {
        if (permit.call().equals(BACKUP)) {
            RateLimit limit = backups.computeIfAbsent(permit.token().holder(), _ -> new RateLimit(1));
            if (limit.tryAcquire(nanoTime.getAsLong()) >= 0) log.accept("Backup by " + who(permit));
            return;
        }
        log.accept("Admin call %s by %s%s"
                .formatted(printable(permit.call()), who(permit), arguments.isBlank() ? "" : ": " + arguments));
    }

    void adminCallFailed(Permit permit, String reason) {
        log.accept(
                "Admin call %s by %s failed: %s".formatted(printable(permit.call()), who(permit), printable(reason)));
    }

    private static String who(Permit permit) {
        return permit.token().holder() + " at " + host(permit.from());
    }

    private static String host(@Nullable SocketAddress address) {
        return address instanceof InetSocketAddress internet ? internet.getHostString() : "an unknown address";
    }

    private static String printable(String text) {
        return oneLine(text.length() > LONGEST_QUOTE ? text.substring(0, LONGEST_QUOTE) + "..." : text);
    }

    /** The text is the caller's, so it must not be able to forge a line or steer a terminal. */
    private static String oneLine(String text) {
        return text.replaceAll("[\\p{C}\\p{Z}]+", " ").strip();
    }

    private static final class RateLimit {
        private final int perWindow;
        private long windowStartNanos;
        private int used;
        private long skipped;

        RateLimit(int perWindow) {
            this.perWindow = perWindow;
        }

        /** Returns -1 if there is no room, and otherwise how many found none since the last that did. */
        synchronized long tryAcquire(long nowNanos) {
            if (used == 0 || nowNanos - windowStartNanos >= WINDOW.toNanos()) {
                windowStartNanos = nowNanos;
                used = 0;
            }
            if (used == perWindow) {
                skipped++;
                return -1;
            }
            used++;
            long before = skipped;
            skipped = 0;
            return before;
        }
    }
}
