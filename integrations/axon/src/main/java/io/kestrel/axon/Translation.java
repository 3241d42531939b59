package io.kestrel.axon;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.axonframework.eventsourcing.eventstore.ConsistencyMarker;
import org.axonframework.eventsourcing.eventstore.EventStoreException;
import org.axonframework.eventsourcing.eventstore.TaggedEventMessage;
import org.axonframework.messaging.core.Context;
import org.axonframework.messaging.core.MessageStream;
import org.axonframework.messaging.core.MessageType;
import org.axonframework.messaging.core.QualifiedName;
import org.axonframework.messaging.core.SimpleEntry;
import org.axonframework.messaging.eventhandling.EventMessage;
import org.axonframework.messaging.eventhandling.GenericEventMessage;
import org.axonframework.messaging.eventhandling.conversion.EventConverter;
import org.axonframework.messaging.eventhandling.processing.streaming.token.TrackingToken;
import org.axonframework.messaging.eventstreaming.EventCriteria;
import org.axonframework.messaging.eventstreaming.Tag;
import org.jspecify.annotations.Nullable;

/** Axon's events and criteria in Kestrel's terms, and back. */
final class Translation {
    private static final String RESERVED = "axon:";
    private static final String ID = RESERVED + "id";
    private static final String VERSION = RESERVED + "version";
    private static final String TIME = RESERVED + "time";
    /** Kestrel's metadata has no nulls. This lists the names that have one, each URL-encoded, with commas between. */
    private static final String NULLS = RESERVED + "nulls";

    private static final QualifiedName UNNAMED_TYPE =
            new QualifiedName(UUID.randomUUID().toString());

    private final EventConverter converter;
    private final KestrelClient client;
    private final Ancestry ancestry;

    Translation(EventConverter converter, KestrelClient client) {
        this.client = client;
        this.ancestry = new Ancestry(client);
        this.converter = converter;
    }

    Event toKestrel(TaggedEventMessage<?> tagged) {
        EventMessage message = tagged.event();
        Map<String, String> metadata = new HashMap<>();
        Set<String> nulls = new TreeSet<>();
        message.metadata().forEach((name, value) -> {
            if (name.startsWith(RESERVED))
                throw new EventStoreException("The metadata name " + name + " is reserved. Choose another.");
            if (value != null) metadata.put(name, value);
            else nulls.add(URLEncoder.encode(name, UTF_8));
        });
        if (!nulls.isEmpty()) metadata.put(NULLS, String.join(",", nulls));
        metadata.put(ID, message.identifier());
        metadata.put(VERSION, message.type().version());
        metadata.put(TIME, message.timestamp().toString());

        byte[] payload = converter.convertPayload(message, byte[].class);
        Data data = payload == null ? Data.EMPTY : Data.copyOf(payload);
        return Event.of(message.type().name(), tags(tagged.tags()), data).withMetadata(metadata);
    }

    /** Also takes events that other clients wrote, whatever they put under the reserved names. */
    MessageStream.Entry<EventMessage> toAxon(StoredEvent stored) {
        Event event = stored.event();
        Map<String, @Nullable String> metadata = new HashMap<>(event.metadata());
        String id = orElse(
                metadata.remove(ID),
                Objects.toString(event.id(), "kestrel-" + stored.position().cursor()));
        String version = orElse(metadata.remove(VERSION), MessageType.DEFAULT_VERSION);
        String time = metadata.remove(TIME);
        if (metadata.remove(NULLS) instanceof String nulls)
            namesIn(nulls).forEach(name -> metadata.putIfAbsent(name, null));
        EventMessage message = new GenericEventMessage(
                id,
                new MessageType(event.type(), version),
                event.data().toByteArray(),
                metadata,
                timeOr(time, stored.timestamp()));
        return new SimpleEntry<>(message, Context.with(TrackingToken.RESOURCE_KEY, token(stored.position())));
    }

    /** Once a node has answered, by when the client knows the history. */
    TrackingToken token(Position lastSeen) {
        UUID history = client.history().orElseThrow();
        Map<UUID, Long> forks = new HashMap<>();
        for (Ancestor ancestor : client.ancestors())
            forks.put(ancestor.history(), ancestor.sharedThrough().value());
        // The client has moved on between the two questions.
        if (forks.containsKey(history)) return token(lastSeen);
        return new KestrelTrackingToken(history, lastSeen.value(), client.termIn(history), forks, ancestry, null);
    }

    /** Likewise. */
    ConsistencyMarker marker(Position lastSeen) {
        UUID history = client.history().orElseThrow();
        return new KestrelConsistencyMarker(
                client.positionIn(history, lastSeen).cursor(),
                List.of(new KestrelConsistencyMarker.Seen(history, lastSeen.value(), client.termIn(history))));
    }

    MarkerCheck markerCheck() {
        return new MarkerCheck(client, ancestry);
    }

    /** For a position that lies no further than this client has seen. */
    Position ownPosition(long value) {
        return client.positionIn(client.history().orElseThrow(), Position.of(value));
    }

    /** May block. Throws unless the token's reader may carry on in the history that a node has answered from. */
    Position requireValid(KestrelTrackingToken token) {
        UUID history = client.history().orElseThrow();
        ancestry.requireValid(token, history);
        return client.positionIn(history, Position.of(Math.max(0, token.place())));
    }

    private static String orElse(@Nullable String given, String otherwise) {
        return given == null || given.isBlank() ? otherwise : given;
    }

    private static List<String> namesIn(String nulls) {
        try {
            return Stream.of(nulls.split(",", -1))
                    .map(name -> URLDecoder.decode(name, UTF_8))
                    .toList();
        } catch (IllegalArgumentException ofAnotherClient) {
            return List.of();
        }
    }

    private static Instant timeOr(@Nullable String given, Instant otherwise) {
        try {
            return given == null ? otherwise : Instant.parse(given);
        } catch (DateTimeException e) {
            return otherwise;
        }
    }

    /**
     * Axon leaves an alternative that matches everything out of {@code flatten}. Only such a one can match an event that has
     * no tags, and a type that nobody names.
     */
    static Query query(EventCriteria criteria) {
        if (!criteria.hasCriteria() || criteria.matches(UNNAMED_TYPE, Set.of())) return Query.ALL;
        return new Query(criteria.flatten().stream()
                .map(criterion -> new Query.Item(
                        criterion.types().stream().map(QualifiedName::name).toList(), tags(criterion.tags())))
                .toList());
    }

    /** As {@code key:value}. A colon in the key is escaped, so that two tags never become one. */
    private static List<String> tags(Set<Tag> tags) {
        return tags.stream()
                .map(tag -> tag.key().replace("%", "%25").replace(":", "%3A") + ":" + tag.value())
                .sorted()
                .toList();
    }
}
