package io.kestrel.tickets.privacy;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.Scan;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import javax.sql.DataSource;

/**
 * Fans who can be forgotten. The log knows a fan only by a random id, and holds personal fields only encrypted. The link
 * from a person to that id, and the encryption key, are one row outside the log, which can be destroyed.
 */
public final class Fans {
    public static final String FORGOTTEN = "FanForgotten";

    private static final String TAG_PREFIX = "fan:";
    private static final Pattern TAG = Pattern.compile(TAG_PREFIX + "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    private final KestrelClient client;
    private final FanKeys keys;

    private Fans(KestrelClient client, FanKeys keys) {
        this.client = client;
        this.keys = keys;
    }

    /** Also finishes any forgetting that a crash cut short, or that a restore of the keys or of the log undid. */
    public static Fans open(KestrelClient client, DataSource keyDatabase) throws SQLException {
        var fans = new Fans(client, new FanKeys(keyDatabase));
        fans.keys.createTable();
        fans.reconcile();
        return fans;
    }

    public static String tag(UUID fan) {
        return TAG_PREFIX + fan;
    }

    public static UUID fanOf(Event event) {
        return namedBy(event).orElseThrow(() -> new IllegalArgumentException(event.type() + " has no fan's tag"));
    }

    /** For each append of a personal field. A late one would put back into a view what forgetting took out. */
    public static Clause notForgotten(UUID fan) {
        return Clause.noneEver(Query.typeAndTags(FORGOTTEN, tag(fan)));
    }

    /** The account's id, which is made at first use. */
    public UUID register(String account) throws SQLException {
        while (true) {
            Optional<UUID> known = keys.find(account);
            if (known.isPresent()) return known.get();
            keys.add(account);
        }
    }

    public Optional<UUID> find(String account) throws SQLException {
        return keys.find(account);
    }

    /** Gives another text each time. To send an append again with its idempotency key, keep its events. */
    public String encrypt(UUID fan, String field, String value) throws SQLException {
        byte[] key = keys.keyOf(fan).orElseThrow(() -> new IllegalStateException(fan + " has been forgotten"));
        return FieldCipher.encrypt(key, field, value);
    }

    /** Empty only if the fan has been forgotten. A missing row, a database that is down and altered text all throw. */
    public Optional<String> decrypt(UUID fan, String field, String text) throws SQLException {
        return keys.keyOf(fan).map(key -> FieldCipher.decrypt(key, field, text));
    }

    /** Safe to repeat, which the caller must do if it throws. The log comes first, so that views hear of it even after a crash. */
    public void forget(UUID fan) throws SQLException {
        AppendResult answer =
                client.append(Append.of(Event.of(FORGOTTEN, tag(fan))).onlyIf(notForgotten(fan)));
        // A conflict means that the log has the event already.
        if (!(answer instanceof AppendResult.Committed || answer instanceof AppendResult.Conflict))
            throw new IllegalStateException(fan + " is not forgotten yet, so try again: " + answer);
        keys.destroy(fan);
    }

    /** A fan whom either the log or the table has as forgotten becomes so in both. */
    private void reconcile() throws SQLException {
        Set<UUID> onlyInTable = keys.destroyed();
        try (Scan forgotten = client.scan(Selection.events(Query.ofTypes(FORGOTTEN)), Consistency.FRESH)) {
            for (StoredEvent stored : forgotten) {
                // A malformed event stays in the log for ever, so it must not stop every start.
                Optional<UUID> fan = namedBy(stored.event());
                if (fan.isPresent() && !onlyInTable.remove(fan.get())) keys.destroy(fan.get());
            }
        }
        for (UUID fan : onlyInTable) forget(fan);
    }

    private static Optional<UUID> namedBy(Event event) {
        return event.tags().stream()
                .filter(TAG.asMatchPredicate())
                .findFirst()
                .map(tag -> UUID.fromString(tag.substring(TAG_PREFIX.length())));
    }
}
