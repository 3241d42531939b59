package io.kestrel.client.records;

import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Maps a family of records to events and back. A record's name is the event's type, its {@link EventTag} components are the
 * tags, and all of its components are the data, as JSON. It is immutable: make one and keep it.
 *
 * <pre>{@code
 * sealed interface SeatEvent {}
 * record SeatSold(@EventTag String seat, @EventTag String fan, int price) implements SeatEvent {}
 *
 * EventTypes<SeatEvent> types = EventTypes.of(SeatEvent.class);
 * client.append(Append.of(types.encode(new SeatSold("A1", "ada", 80))));
 * }</pre>
 *
 * <p>Whatever does not fit is an {@link IllegalArgumentException}.
 */
public final class EventTypes<E> {
    @FunctionalInterface
    public interface Writer {
        byte[] write(Object record) throws Exception;
    }

    @FunctionalInterface
    public interface Reader {
        Object read(byte[] data, Class<?> record) throws Exception;
    }

    private final Map<String, RecordMapping<E>> byType = new LinkedHashMap<>();
    private final Map<Class<?>, RecordMapping<E>> byClass = new LinkedHashMap<>();
    private final Writer writer;
    private final Reader reader;

    private EventTypes(List<RecordMapping<E>> mappings, Writer writer, Reader reader) {
        this.writer = writer;
        this.reader = reader;
        for (RecordMapping<E> mapping : mappings) {
            RecordMapping<E> rival = byType.put(mapping.type(), mapping);
            if (rival != null)
                throw new IllegalArgumentException(
                        rival.record().getName() + " and " + mapping.record().getName() + " both have the type "
                                + mapping.type() + ". Give one an @EventType.");
            byClass.put(mapping.record(), mapping);
        }
    }

    /** @param family a sealed interface, which stands for all of its records, or a single record */
    public static <E> EventTypes<E> of(Class<E> family) {
        return of(List.of(family));
    }

    /** For records that share no sealed interface. */
    public static <E> EventTypes<E> of(List<Class<? extends E>> families) {
        if (families.isEmpty()) throw new IllegalArgumentException("give at least one record");
        Set<Class<? extends E>> records = new LinkedHashSet<>();
        for (Class<? extends E> family : families) addRecords(family, records);
        List<RecordMapping<E>> mappings = new ArrayList<>();
        for (Class<? extends E> record : records) mappings.add(RecordMapping.of(record));
        mappings.sort(Comparator.comparing(RecordMapping::type));
        return new EventTypes<>(mappings, DefaultJson::write, DefaultJson::read);
    }

    /** With your own mapper, or another format: {@code withFormat(mapper::writeValueAsBytes, mapper::readValue)}. */
    public EventTypes<E> withFormat(Writer newWriter, Reader newReader) {
        return new EventTypes<>(List.copyOf(byType.values()), newWriter, newReader);
    }

    public Event encode(E record) {
        RecordMapping<E> mapping = byClass.get(record.getClass());
        if (mapping == null) throw unknown(record.getClass().getName());
        List<String> tags = mapping.tagsOf(record);
        try {
            return Event.of(mapping.type(), tags, Data.wrap(writer.write(record)));
        } catch (Exception e) {
            throw new IllegalArgumentException("cannot write a " + mapping.type() + ": " + e.getMessage(), e);
        }
    }

    /** Reads the data alone, and not the tags. */
    public E decode(Event event) {
        RecordMapping<E> mapping = byType.get(event.type());
        if (mapping == null) throw unknown(event.type());
        try {
            Object record = reader.read(event.data().toByteArray(), mapping.record());
            return mapping.record().cast(Objects.requireNonNull(record, "its data is null"));
        } catch (Exception e) {
            throw new IllegalArgumentException("cannot read a " + mapping.type() + ": " + e.getMessage(), e);
        }
    }

    public E decode(StoredEvent stored) {
        return decode(stored.event());
    }

    /** The type of this record's events, as a rule names it. */
    public String typeOf(Class<? extends E> record) {
        RecordMapping<E> mapping = byClass.get(record);
        if (mapping == null) throw unknown(record.getName());
        return mapping.type();
    }

    /** Events of any of these types that carry all of these tags. Tags that none of the records has are refused as a typo. */
    public Query query(String... tags) {
        return queryOf(List.copyOf(byType.values()), tags);
    }

    /** The same for one record, or for those of one interface. */
    public Query query(Class<? extends E> kind, String... tags) {
        List<RecordMapping<E>> mappings = byType.values().stream()
                .filter(mapping -> kind.isAssignableFrom(mapping.record()))
                .toList();
        if (mappings.isEmpty()) throw unknown(kind.getName());
        return queryOf(mappings, tags);
    }

    /** {@link Fact#latest} as a record. */
    public Fact<Optional<E>> latest(Query query) {
        return Fact.latest(query).map(newest -> newest.map(this::decode));
    }

    /** {@link Fact#events} as records. */
    public Fact<List<E>> events(Query query) {
        return Fact.events(query)
                .map(events -> events.stream().map(this::decode).toList());
    }

    /** {@link Fact#fold} over records. */
    public <S> Fact<S> fold(Query query, S initial, BiFunction<S, ? super E, S> evolve) {
        return Fact.fold(query, initial, (state, event) -> evolve.apply(state, decode(event)));
    }

    /** {@link Verdict#append} for records. */
    @SafeVarargs
    public final <R> Verdict<R> append(E... records) {
        List<Event> events = new ArrayList<>(records.length);
        for (E record : records) events.add(encode(record));
        return Verdict.append(events);
    }

    private Query queryOf(List<RecordMapping<E>> mappings, String[] tags) {
        if (mappings.stream().noneMatch(mapping -> Arrays.stream(tags).allMatch(mapping::canCarry)))
            throw new IllegalArgumentException(
                    "no event can have the tags " + List.of(tags) + ", since the records have " + mappings);
        return Query.of(
                new Query.Item(mappings.stream().map(RecordMapping::type).toList(), List.of(tags)));
    }

    private IllegalArgumentException unknown(String what) {
        return new IllegalArgumentException(what + " is not among the event types " + byType.keySet());
    }

    @SuppressWarnings("unchecked") // A permitted subclass is a subclass.
    private static <E> void addRecords(Class<? extends E> family, Set<Class<? extends E>> records) {
        if (family.isRecord()) {
            records.add(family);
        } else if (family.isSealed()) {
            for (Class<?> member : family.getPermittedSubclasses()) addRecords((Class<? extends E>) member, records);
        } else {
            throw new IllegalArgumentException(family.getName() + " is neither a record nor a sealed interface");
        }
    }
}
