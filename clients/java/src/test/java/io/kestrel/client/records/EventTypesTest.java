package io.kestrel.client.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class EventTypesTest {
    sealed interface SeatEvent {}

    sealed interface Return extends SeatEvent {}

    record Fan(String id) {}

    record Sold(
            @EventTag("seat") List<String> seats,
            @EventTag Fan fan,
            @EventTag Optional<String> promo,
            int price) implements SeatEvent {
        public boolean isFree() {
            return price == 0;
        }
    }

    @EventType("SeatRefunded")
    record Refunded(@EventTag String seat) implements Return {}

    record Expired(@EventTag String seat, @EventTag DayOfWeek day) implements Return {}

    record Closed() implements SeatEvent {}

    private final EventTypes<SeatEvent> types = EventTypes.of(SeatEvent.class);

    @Test
    void aRecordBecomesATypeTagsAndJsonAndComesBack() {
        Sold sold = new Sold(List.of("A1", "A2"), new Fan("ada"), Optional.of("VIP"), 80);

        Event event = types.encode(sold);

        assertThat(event.type()).isEqualTo("Sold");
        assertThat(event.tags()).containsExactly("seat:A1", "seat:A2", "fan:ada", "promo:VIP");
        assertThat(event.data().asText())
                .isEqualTo("{\"seats\":[\"A1\",\"A2\"],\"fan\":{\"id\":\"ada\"},\"promo\":\"VIP\",\"price\":80}");
        assertThat(types.decode(event)).isEqualTo(sold);
    }

    record Claimed(@EventTag Position hold) {}

    @Test
    void aPositionKeepsItsCursor() {
        EventTypes<Claimed> payments = EventTypes.of(Claimed.class);
        Event plain = payments.encode(new Claimed(Position.of(7)));
        Event beyondAFork =
                payments.encode(new Claimed(new Position(7, new Position.Origin(UUID.randomUUID(), 1_000))));

        assertThat(plain.data().asText()).isEqualTo("{\"hold\":{\"value\":7}}");
        assertThat(plain.tags()).containsExactly("hold:7");
        assertThat(payments.decode(plain).hold().cursor()).isEqualTo(7);
        assertThat(beyondAFork.tags()).containsExactly("hold:1007");
        assertThat(payments.decode(beyondAFork).hold().cursor()).isEqualTo(1_007);
    }

    @Test
    void everyRecordOfNestedInterfacesIsKnown() {
        List<SeatEvent> all = List.of(
                new Refunded("A1"),
                new Expired("A1", DayOfWeek.MONDAY),
                new Closed(),
                new Sold(List.of(), new Fan("bo"), Optional.empty(), 0));

        assertThat(all).map(types::encode).map(types::decode).isEqualTo(all);
        assertThat(all)
                .map(record ->
                        types.encode(record).type() + types.encode(record).tags())
                .containsExactly("SeatRefunded[seat:A1]", "Expired[seat:A1, day:MONDAY]", "Closed[]", "Sold[fan:bo]");
    }

    @Test
    void timesAndMoneyComeBackUnchangedAndMapsInOneOrder() {
        record Paid(
                Instant at,
                OffsetDateTime local,
                ZonedDateTime doors,
                Duration hold,
                BigDecimal sum,
                Map<String, Integer> parts) {}
        EventTypes<Paid> one = EventTypes.of(Paid.class);
        Paid paid = new Paid(
                Instant.parse("2027-01-05T10:00:00.123456789Z"),
                OffsetDateTime.parse("2027-01-05T11:00+01:00"),
                ZonedDateTime.parse("2027-01-05T11:00+01:00[Europe/Paris]"),
                Duration.ofMinutes(10),
                new BigDecimal("80.10"),
                Map.of("d", 4, "c", 3, "b", 2, "a", 1));

        assertThat(one.decode(one.encode(paid))).isEqualTo(paid);
        assertThat(one.encode(paid).data().asText())
                .contains("\"2027-01-05T10:00:00.123456789Z\"", "\"PT10M\"", "{\"a\":1,\"b\":2,\"c\":3,\"d\":4}");
    }

    @Test
    void aNumberOfNoDeclaredTypeKeepsTheDigitsThatADoubleWouldLose() {
        record Noted(Map<String, Object> fields, Object any, Number number) {}
        EventTypes<Noted> one = EventTypes.of(Noted.class);
        for (Number number : List.of(
                new BigDecimal("12345678901234567.89"),
                new BigDecimal("88216004197038.91"),
                new BigDecimal("357755723283831.31"),
                new BigDecimal("0.10000000000000001"),
                new BigDecimal("1.9999999999999998E+23"),
                new BigDecimal("1.000000000000000001"),
                new BigDecimal("1E+400"),
                new BigDecimal("1E-400"),
                0.1,
                0.1 + 0.2,
                -0.0,
                2e23,
                Double.MIN_VALUE,
                Double.MAX_VALUE,
                7,
                Long.MAX_VALUE)) {
            Noted noted = new Noted(Map.of("sum", number, "deep", List.of(Map.of("sum", number))), number, number);

            assertThat(one.decode(one.encode(noted))).isEqualTo(noted);
        }
    }

    @Test
    void aDoubleStaysOneAlsoAsJava17PrintsIt() {
        record Noted(List<Object> all) {}
        Event event = Event.of("Noted").withData("{\"all\":[80.10,1e-7,2.82879384806159008E17,1.9999999999999998E23]}");

        assertThat(EventTypes.of(Noted.class).decode(event).all())
                .containsExactly(80.1, 1e-7, 2.82879384806159e17, 2e23);
    }

    @Test
    void aJsonNodeKeepsItsDigitsToo() {
        record Noted(JsonNode sums) {}
        EventTypes<Noted> one = EventTypes.of(Noted.class);
        Noted noted = new Noted(JsonNodeFactory.instance
                .arrayNode()
                .add(new BigDecimal("12345678901234567.89"))
                .add(new BigDecimal("88216004197038.91"))
                .add(0.1)
                .add(7));

        assertThat(one.decode(one.encode(noted))).isEqualTo(noted);
    }

    @Test
    void aFieldThatALaterVersionAddedIsSkipped() {
        assertThat(types.decode(Event.of("SeatRefunded").withData("{\"seat\":\"A1\",\"why\":\"rain\"}")))
                .isEqualTo(new Refunded("A1"));
    }

    @Test
    void anEventThatDoesNotFitIsAnErrorAndNeverANull() {
        for (Event unfit : List.of(
                Event.of("Other").withData("{}"),
                Event.of("Sold"),
                Event.of("Sold").withData("null"),
                Event.of("Sold").withData("{\"price\":79.99}"))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> types.decode(unfit))
                    .withMessageContaining(unfit.type());
        }
    }

    @Test
    void queriesNameTheTypesOfARecordOrAnInterface() {
        assertThat(types.query(Sold.class, "fan:ada")).isEqualTo(Query.typeAndTags("Sold", "fan:ada"));
        assertThat(types.query(Return.class)).isEqualTo(Query.ofTypes("Expired", "SeatRefunded"));
        assertThat(types.query()).isEqualTo(Query.ofTypes("Closed", "Expired", "SeatRefunded", "Sold"));
        assertThat(types.typeOf(Refunded.class)).isEqualTo("SeatRefunded");
    }

    @Test
    void aQueryThatNoRecordCanMatchIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> types.query("fna:ada"))
                .withMessageContaining("fan:");
        assertThatIllegalArgumentException().isThrownBy(() -> types.query(Refunded.class, "fan:ada"));
        assertThatIllegalArgumentException().isThrownBy(() -> types.query("fan:ada", "day:MONDAY"));
    }

    @Test
    @SuppressWarnings("NullAway")
    void aTagIsNeverSilentlyLeftOut() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> types.encode(new Refunded(null)))
                .withMessageContaining("Refunded.seat is null");
    }

    @Test
    void recordsThatCannotWorkAreRefusedAtOnce() {
        record Measured(@EventTag double metres) {}
        @EventType("Closed")
        record Shut() {}

        assertThatIllegalArgumentException()
                .isThrownBy(() -> EventTypes.of(Measured.class))
                .withMessageContaining("Measured.metres");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> EventTypes.<Object>of(List.of(SeatEvent.class, Shut.class)))
                .withMessageContaining("both have the type Closed");
        assertThatIllegalArgumentException().isThrownBy(() -> EventTypes.of(Runnable.class));
    }

    @Test
    void jacksonsAnnotationsNeedTheApplicationsOwnMapper() {
        record Card(String brand, @JsonIgnore String number) {}
        record Charged(List<Card> cards) {}
        Charged charged = new Charged(List.of(new Card("Visa", "4111")));
        EventTypes<Charged> plain = EventTypes.of(Charged.class);
        ObjectMapper mapper = new ObjectMapper();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> plain.encode(charged))
                .withMessageContaining("withFormat");
        assertThat(plain.withFormat(mapper::writeValueAsBytes, mapper::readValue)
                        .encode(charged)
                        .data()
                        .asText())
                .isEqualTo("{\"cards\":[{\"brand\":\"Visa\"}]}");
    }
}
