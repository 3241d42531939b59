package io.kestrel.sequencer.flat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kestrel.model.Amounts;
import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.kestrel.sequencer.Groups;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The layout must mean what the generated parser and {@link Limits} would say, or leave the bytes to them. */
class FlatGroupTest {
    private static final Query SOLD = Query.typeAndTags("Sold", "seat:é");
    private static final Event EVENT = Event.of("Sold", "seat:é", "fan:a", "fan:b")
            .withData("data")
            .withId(new UUID(0xABCDEF, 2))
            .withMetadata(Map.of("k", "v", "l", ""));
    private static final Append APPEND = Append.of(EVENT, Event.of("Back", "fan:a"))
            .withKey("k1")
            .onlyIf(new Clause(SOLD.or(Query.ofTypes("A", "B")), Position.of(1L << 40), 2), Clause.noneEver(Query.ALL))
            .within(Limit.atMost(6, SOLD).less(Query.typeAndTags("Back", "fan:b")))
            .askingForMissed();
    private static final Append WITH_AMOUNTS = Append.of(
                    EVENT.withAmount("seat:é", 300).withAmount("fan:b", 0),
                    Event.of("Back", "fan:a", "fan:b").withAmount("fan:a", Amounts.MOST))
            .withKey("k3")
            .within(Limit.atMost(600, SOLD).summing())
            .notAfter(Instant.ofEpochSecond(1_800_000_000));
    private static final Group GROUP = new Group(APPEND.condition(), List.of(APPEND, APPEND.withKey("k2")));

    @Test
    void whateverPassesAsPlainIsValidAndMeansTheSame() throws IOException {
        mutate(APPEND, GROUP);
    }

    @Test
    void soItIsWithAmountsAndDeadlines() throws IOException {
        assertThat(plain(ToWire.append(WITH_AMOUNTS).toByteArray(), true)).isNotNull();
        mutate(WITH_AMOUNTS, new Group(Condition.NONE, List.of(APPEND, WITH_AMOUNTS)));
    }

    private static void mutate(Append lone, Group several) throws IOException {
        byte[][] seeds = {
            ToWire.append(lone.withNeverSent(true)).toByteArray(),
            ToWire.group(several).toByteArray()
        };
        Random random = new Random(1);
        int plain = 0;

        for (int round = 0; round < 200_000; round++) {
            byte[] bytes = seeds[round % 2].clone();
            for (int changes = round < 2 ? 0 : 1 + random.nextInt(3); changes > 0; changes--) {
                int at = random.nextInt(bytes.length);
                bytes[at] = (byte) (random.nextBoolean() ? random.nextInt() : bytes[at] + random.nextInt(-2, 3));
            }
            FlatGroup flat = FlatGroup.readIfPlain(bytes, 0, bytes.length, round % 2 == 0);
            if (flat == null) continue;

            plain++;
            Group group = Groups.decode(flat);
            if (flat.isLone()) Limits.validate(group.members().getFirst());
            else Limits.validate(group);
            assertMeans(flat, group);
        }
        assertThat(plain).isBetween(10_000, 150_000);
    }

    @Test
    void whatBreaksALimitIsNeverPlain() {
        Append sale = Append.of(Event.of("Sold", "seat:é"));
        List<String> manyTags = IntStream.range(0, 65).mapToObj(i -> "t" + i).toList();
        Query manyNames = new Query(Collections.nCopies(251, new Query.Item(List.of(), manyTags.subList(0, 64))));
        Query oftenSold = new Query(Collections.nCopies(400, SOLD.items().getFirst()));
        List<Append> invalid = List.of(
                Append.of(),
                Append.of(Event.of("")),
                Append.of(Event.of("Sold", "")),
                Append.of(Event.of("x".repeat(1025))),
                Append.of(Event.of("Sold", manyTags, Data.EMPTY)),
                Append.of(EVENT.withMetadata(Map.of("k", "v".repeat(Limits.METADATA_BYTES)))),
                Append.of(Collections.nCopies(10_001, Event.of("A"))),
                sale.withKey(""),
                sale.withKey("\0rule:1"),
                sale.onlyIf(new Condition(Collections.nCopies(1001, Clause.noneEver(Query.ALL)))),
                sale.onlyIf(Clause.noneEver(manyNames)),
                sale.within(Limit.atMost(1, Query.ALL).less(SOLD)),
                sale.within(Limit.atMost(1, Query.tagged("mistyped"))),
                sale.within(Limit.atMost(1, SOLD).less(Query.ofTypes("Sold"))),
                Append.of(Collections.nCopies(1500, Event.of("Sold", "seat:é"))).within(Limit.atMost(1, oftenSold)));

        assertThat(invalid).allMatch(append -> plain(ToWire.append(append).toByteArray(), true) == null);
        assertThat(List.of(List.<Append>of(), List.of(sale, sale), List.of(sale.withNeverSent(true))))
                .allMatch(members ->
                        plain(ToWire.group(new Group(Condition.NONE, members)).toByteArray(), false) == null);
    }

    @Test
    void anEventThatIsNotCanonicalNeverReachesTheLogAsItIs() {
        Wire.Event sold =
                Wire.Event.newBuilder().setType("Sold").addTags("seat").build();
        List<Wire.Event> odd = List.of(
                sold.toBuilder().addTags("seat").build(),
                sold.toBuilder().setId("00000000-00AB-CDEF-0000-000000000002").build());

        for (Wire.Event event : odd) {
            byte[] bytes = Wire.Append.newBuilder()
                    .addEvents(event)
                    .setKey("k")
                    .build()
                    .toByteArray();
            assertThat(plain(bytes, true)).isNull();
            assertThatIllegalArgumentException().isThrownBy(() -> FlatGroup.read(bytes, 0, bytes.length, true));
        }
    }

    @Test
    void aValidGroupOfAnySizeIsLaidOut() throws IOException {
        List<String> types = IntStream.range(0, 5000).mapToObj(i -> "Type" + i).toList();
        Append large = Append.of(Collections.nCopies(9000, EVENT))
                .onlyIf(Clause.noneEver(Query.of(new Query.Item(types, List.of()))));

        for (Group group : List.of(GROUP, Group.of(large), Group.abandoning("k"))) {
            FlatGroup flat = FlatGroup.of(group);
            assertMeans(flat, group);
            assertMeans(forwarded(flat), group);
        }
    }

    @Test
    void aWideQueryIsInMemoryOnceHoweverManyStepsDecodeIt() throws IOException {
        List<String> types = IntStream.range(0, 500).mapToObj(i -> "Type" + i).toList();
        Query wide = Query.of(new Query.Item(types, List.of()));
        var group = new Group(Condition.of(Clause.noneEver(wide)), GROUP.members());
        FlatGroup flat = FlatGroup.of(group);
        FlatGroup onTheLeader = forwarded(flat);

        assertMeans(flat, group);
        assertThat(Decoded.clauses(flat, 0).getFirst().query()).isSameAs(wide);
        assertThat(Decoded.clauses(onTheLeader, 0).getFirst().query())
                .isSameAs(Decoded.clauses(onTheLeader, 1).getFirst().query());
    }

    private static FlatGroup forwarded(FlatGroup flat) {
        return FlatGroup.read(flat.bytes(), flat.offset(), flat.length(), false);
    }

    @Test
    void aSmallRequestDoesNotKeepALargeMessageAlive() {
        byte[] append = ToWire.append(APPEND).toByteArray();

        assertThat(FlatGroup.read(append, 0, append.length, true).bytes()).isSameAs(append);
        assertThat(FlatGroup.read(Arrays.copyOf(append, 1 << 20), 0, append.length, true)
                        .bytes())
                .isEqualTo(append);
    }

    private static @Nullable FlatGroup plain(byte[] bytes, boolean lone) {
        return FlatGroup.readIfPlain(bytes, 0, bytes.length, lone);
    }

    private static void assertMeans(FlatGroup flat, Group group) throws IOException {
        assertThat(flat.members()).isEqualTo(group.members().size());
        int tags = 0;
        for (int member = 0; member < flat.members(); member++) {
            Append append = group.members().get(member);
            assertThat(flat.text(flat.key(member))).isEqualTo(append.key());
            assertThat(flat.wantsMissed(member)).isEqualTo(append.wantsMissed());
            assertThat(flat.neverSent(member)).isEqualTo(append.neverSent());
            assertThat(flat.notAfter(member))
                    .isEqualTo(
                            append.extras().notAfter() instanceof Instant deadline
                                    ? deadline.toEpochMilli()
                                    : FlatGroup.NO_DEADLINE);
            assertThat(Wire.Append.parser().parseFrom(flat.bytes(), flat.eventsAt(member), flat.eventsLength(member)))
                    .isEqualTo(Wire.Append.newBuilder()
                            .addAllEvents(ToWire.append(append).getEventsList())
                            .build());
            assertThat(Decoded.clauses(flat, member)).isEqualTo(group.clauses(member));

            int at = flat.firstEvent(member);
            for (Event event : append.events()) {
                assertThat(Decoded.item(flat, at)).isEqualTo(new Query.Item(List.of(event.type()), event.tags()));
                assertThat(flat.hash(flat.type(at, 0))).isEqualTo(NameHash.of(event.type()));
                for (int tag = 0; tag < event.tags().size(); tag++)
                    assertThat(flat.amount(flat.tag(at, tag)))
                            .isEqualTo(event.amounts().getOrDefault(event.tags().get(tag), FlatGroup.NO_AMOUNT));
                tags += event.tags().size();
                at = flat.next(at);
            }

            at = flat.firstLimit(member);
            for (Limit limit : append.limits()) {
                assertThat(Decoded.limit(flat, at)).isEqualTo(limit);
                assertThat(flat.change(at)).isEqualTo(limit.change(append.events()));
                at = flat.end(at);
            }
            assertThat(at).isEqualTo(flat.endOfLimits(member));
        }
        assertThat(flat.tagCount()).isEqualTo(tags);
    }
}
