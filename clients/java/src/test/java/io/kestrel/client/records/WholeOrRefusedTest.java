package io.kestrel.client.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBiMap;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import java.io.File;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Date;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Currency;
import java.util.EnumSet;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Properties;
import java.util.SimpleTimeZone;
import java.util.TimeZone;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** An event holds all that it was made from, or is not made. */
class WholeOrRefusedTest {
    record Stamped(Timestamp at) {}

    record Noted(Object value) {}

    record Fan(String id) {}

    public static class Money {
        public long cents = 8_000;
    }

    public static final class Price extends Money {
        final String currency = "EUR";
    }

    public static final class Seat {
        private String mLabel = "";

        public String getName() {
            return mLabel.strip();
        }

        public void setName(String name) {
            mLabel = name;
        }
    }

    @SuppressWarnings("serial")
    public static final class Basket extends ArrayList<String> {
        public String promoCode = "";
    }

    @SuppressWarnings("serial")
    public static final class Prices extends HashMap<String, Integer> {
        public String currency = "EUR";
    }

    @SuppressWarnings("serial")
    public static final class Euros extends BigDecimal {
        public String currency = "EUR";

        Euros() {
            super(80);
        }
    }

    /** As the lists of a library are: its fields hold its elements, and nothing else. */
    public static class Row extends AbstractList<String> {
        private final String[] seats;

        Row(String... seats) {
            this.seats = seats;
        }

        @Override
        public String get(int index) {
            return seats[index];
        }

        @Override
        public int size() {
            return seats.length;
        }
    }

    public static final class NamedRow extends Row {
        private final String name;

        NamedRow(String name) {
            super("A1");
            this.name = name;
        }

        public String label() {
            return name;
        }
    }

    @SuppressWarnings("serial")
    public static final class Columns extends HashMap<String, Object> {
        private final Locale locale = Locale.ROOT;

        public Locale getLocale() {
            return locale;
        }
    }

    sealed interface Payment {}

    record Cash() implements Payment {}

    record Voucher() implements Payment {}

    @Test
    void aSqlTimestampKeepsItsNanoseconds() {
        for (String at : List.of(
                "2027-01-05T10:00:00.123456789Z",
                "2027-01-05T10:00:00.000000001Z",
                "2027-01-05T10:00:00.120Z",
                "1969-12-31T23:59:59.999999Z",
                "1000-01-01T00:00:00.0000015Z")) comesBack(new Stamped(Timestamp.from(Instant.parse(at))));
    }

    @Test
    void aTimestampOfWholeMillisecondsKeepsTheBytesOfEarlierReleases() {
        assertThat(json(new Stamped(Timestamp.from(Instant.parse("2027-01-05T10:00:00Z")))))
                .isEqualTo("{\"at\":\"2027-01-05T10:00:00.000+00:00\"}");
        assertThat(json(new Noted(Timestamp.from(Instant.parse("2027-01-05T10:00:00.123456Z")))))
                .isEqualTo("{\"value\":\"2027-01-05T10:00:00.123456000+00:00\"}");
    }

    @Test
    void aTimestampIsNotCutWhereADateIsDeclared() {
        record Dated(java.util.Date at) {}
        assertThat(json(new Dated(Timestamp.from(Instant.parse("2027-01-05T10:00:00.123456789Z")))))
                .contains(".123456789");
    }

    @Test
    void aSqlDateComesBackAsTheSameDayWestOfGreenwich() {
        record Booked(Date day, Time doors) {}
        TimeZone usual = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
        try {
            comesBack(new Booked(Date.valueOf("2027-01-05"), Time.valueOf("19:30:00")));
        } finally {
            TimeZone.setDefault(usual);
        }
    }

    @Test
    void timesThatWouldLoseAPartAreRefused() {
        isRefused(new Noted(new Time(1_500)), "milliseconds");
        isRefused(new Noted(new Date(1_500)), "time of day");
        isRefused(
                new Noted(GregorianCalendar.from(ZonedDateTime.parse("2027-01-05T11:00+01:00[Europe/Paris]"))), "zone");
    }

    @Test
    void aFieldThatWouldBeLeftOutIsRefused() {
        isRefused(new Noted(List.of(new Price())), "Price.currency");
        assertThat(json(new Noted(new Money()))).isEqualTo("{\"value\":{\"cents\":8000}}");
    }

    @Test
    void aFieldThatIsShownUnderAnotherNameIsStored() {
        record Held(Seat seat) {}
        var seat = new Seat();
        seat.setName("A1");
        assertThat(json(new Held(seat))).isEqualTo("{\"seat\":{\"name\":\"A1\"}}");
        seat.setName(" A1");
        isRefused(new Held(seat), "Seat.mLabel");
    }

    public static final class Cents {
        private long amount;

        public long getAmount() {
            return amount / 100;
        }
    }

    @Test
    void aFieldThatItsGetterConvertsIsRefused() {
        record Sold(Cents price) {}
        record Paid(String card) {
            @Override
            @SuppressWarnings("UnusedMethod") // Jackson calls it.
            public String card() {
                return card.substring(card.length() - 4);
            }
        }
        var price = new Cents();
        price.amount = 8050;

        isRefused(new Sold(price), "Cents.amount");
        isRefused(new Paid("12345678"), "Paid.card");
        comesBack(new Paid("5678"));
    }

    @Test
    void aPathOrAPatternThatWouldMeanSomethingElseIsRefused() {
        record Filed(Path at) {}
        isRefused(new Filed(Path.of("tickets/A1.pdf")), "relative");
        comesBack(new Filed(Path.of("/tickets/A1.pdf")));
        isRefused(new Noted(Pattern.compile("a.*", Pattern.CASE_INSENSITIVE)), "flags");
        assertThat(json(new Noted(Pattern.compile("(?i)a.*")))).isEqualTo("{\"value\":\"(?i)a.*\"}");
    }

    @Test
    void aListAMapOrANumberWithAFieldOfItsOwnIsRefused() {
        record Ordered(Basket basket) {}
        record Listed(List<String> seats) {}
        isRefused(new Ordered(new Basket()), "Basket.promoCode");
        isRefused(new Listed(new Basket()), "Basket.promoCode");
        record Seated(NamedRow row) {}
        record Planned(Map<String, List<NamedRow>> rows) {}
        isRefused(new Seated(new NamedRow("A")), "NamedRow.name");
        isRefused(new Planned(Map.of("stalls", List.of(new NamedRow("A")))), "NamedRow.name");
        isRefused(new Noted(List.of(new Prices())), "Prices.currency");
        isRefused(new Noted(new Euros()), "Euros.currency");
        var defaults = new Properties();
        defaults.setProperty("currency", "EUR");
        isRefused(new Noted(new Properties(defaults)), "defaults");

        comesBack(new Listed(new Row("A1", "A2")));
        assertThat(json(new Noted(defaults))).isEqualTo("{\"value\":{\"currency\":\"EUR\"}}");
    }

    @Test
    void onlyALibrarysListOrMapIsStoredByItsElements() {
        record Found(List<String> seats, Map<String, Object> first, List<Map<String, Object>> all) {}
        record Declared(Columns columns) {}
        var columns = new Columns();
        var discounted = new Row("A1") {
            private final int percent = 10;

            @SuppressWarnings({"unused", "EffectivelyPrivate"})
            public int percent() {
                return percent;
            }
        };
        Map<String, Object> row = HashBiMap.create(Map.of("name", "gig", "price", "80"));

        comesBack(new Found(ArrayListMultimap.<String, String>create().get("A"), row, List.of(row)));
        isRefused(new Found(new NamedRow("A"), Map.of(), List.of()), "NamedRow.name");
        isRefused(new Found(discounted, Map.of(), List.of()), ".percent");
        isRefused(new Found(List.of(), columns, List.of()), "Columns.locale");
        isRefused(new Found(List.of(), Map.of(), List.of(columns)), "Columns.locale");
        isRefused(new Noted(columns), "Columns.locale");
        isRefused(new Declared(columns), "Columns.locale");
    }

    @Test
    void aHiddenCounterBesideAListsOwnStorageIsRefused() {
        var discounted = new Row("A1") {
            private final int percent = 10;

            @Override
            public String toString() {
                return percent + "% off";
            }
        };

        var gift = new Row("A1") {
            private final boolean wrapped = true;

            @Override
            public String toString() {
                return "wrapped: " + wrapped;
            }
        };
        var withCodes = new Row("A1") {
            private final List<String> codes = List.of("SPRING");

            @Override
            public String toString() {
                return "codes: " + codes;
            }
        };

        isRefused(new Noted(discounted), ".percent");
        isRefused(new Noted(gift), ".wrapped");
        isRefused(new Noted(withCodes), ".codes");
    }

    @SuppressWarnings("serial")
    public static class Recent extends LinkedHashMap<String, Integer> {
        private final int maxEntries;

        public Recent() {
            this(1);
        }

        Recent(int maxEntries) {
            super(16, 0.75f, true);
            this.maxEntries = maxEntries;
        }

        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) {
            return size() > maxEntries;
        }
    }

    @SuppressWarnings("serial")
    public static final class RecentOffers extends Recent {
        int maxDiscount = 10;

        RecentOffers() {
            super(2);
        }
    }

    @Test
    void anLruMapIsStoredByItsEntries() {
        record Viewed(Map<String, Integer> shows) {}
        var recent = new Recent(2);
        recent.putAll(Map.of("gig", 1, "opera", 2));

        comesBack(new Viewed(recent));
        record Declared(List<Recent> caches) {}
        isRefused(new Declared(List.of(recent)), "evict");
        recent.remove("gig");
        comesBack(new Declared(List.of(recent)));
        isRefused(new Viewed(new RecentOffers()), ".maxDiscount");
    }

    @Test
    void aValueThatItsTextDoesNotGiveBackIsRefused() throws UnknownHostException {
        isRefused(new Noted(new File("tickets/A1.pdf")), "java.io.File");
        isRefused(new Noted(new SimpleTimeZone(3_600_000, "Venue")), "TimeZone");
        isRefused(new Noted(new SimpleTimeZone(3_600_000, "Europe/Paris")), "TimeZone");
        isRefused(new Noted(Locale.forLanguageTag("de-DE-u-co-phonebk-x-shop")), "java.util.Locale");
        isRefused(new Noted(InetAddress.getByAddress("till", new byte[] {127, 0, 0, 1})), "InetAddress");
    }

    @Test
    void theOrdinaryValuesOfTheJdkComeBack() throws UnknownHostException {
        record Plain(
                File file,
                List<TimeZone> zones,
                List<Locale> locales,
                Currency currency,
                URI link,
                Charset charset,
                Class<?> kind,
                ZoneId zone,
                InetAddress address,
                ByteBuffer bytes,
                OptionalInt number,
                Map.Entry<String, Character> entry,
                Iterable<Float> floats,
                EnumSet<DayOfWeek> days) {}
        InetAddress address = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
        comesBack(new Plain(
                new File("/tickets/A1.pdf"),
                List.of(TimeZone.getTimeZone("Europe/Paris"), TimeZone.getTimeZone("GMT+01:00")),
                List.of(Locale.GERMANY, Locale.ROOT, Locale.forLanguageTag("zh-Hant-TW")),
                Currency.getInstance("EUR"),
                URI.create("tickets/A1"),
                StandardCharsets.UTF_8,
                String.class,
                ZoneId.of("Europe/Paris"),
                address,
                ByteBuffer.wrap(new byte[] {1}),
                OptionalInt.of(1),
                Map.entry("row", 'A'),
                List.of(0.1f),
                EnumSet.of(DayOfWeek.MONDAY)));
    }

    @Test
    void aComponentWhoseKindWouldBeLostIsRefused() {
        record Paid(Payment by) {}
        isRefused(new Paid(new Cash()), "withFormat");
        isRefused(new Paid(new Voucher()), "withFormat");
    }

    @Test
    void aKeyThatItsTextDoesNotGiveBackIsRefused() {
        record Shares(Map<Fan, Integer> byFan) {}
        isRefused(new Shares(Map.of(new Fan("ada"), 1)), "key");
        isRefused(new Noted(Map.of(List.of("a, b"), 1)), "key");
        isRefused(new Noted(Map.of(Timestamp.from(Instant.ofEpochSecond(0, 1)), 1)), "key");
        isRefused(new Noted(Map.of("\uD83D", 1)), "surrogate");
        isRefused(new Noted(Map.of(new BigDecimal("1.0"), 1, new BigDecimal("1.00"), 2)), "compare as equal");
        isRefused(new Noted(Map.of(1, "a", "1", "b")), "");
    }

    @Test
    void ordinaryKeysOddDoublesAndHalfAPairComeBack() {
        record Mixed(
                Map<Long, String> numbers,
                Map<UUID, String> ids,
                Map<LocalDate, String> days,
                Map<DayOfWeek, String> names,
                Map<String, String> texts,
                List<Double> doubles) {}
        comesBack(new Mixed(
                Map.of(1L, "a"),
                Map.of(new UUID(1, 2), "a"),
                Map.of(LocalDate.EPOCH, "a"),
                Map.of(DayOfWeek.MONDAY, "a"),
                Map.of("a", "\uDE00 \uD83Dx"),
                List.of(Double.NaN, Double.NEGATIVE_INFINITY, -0.0)));
    }

    @Test
    void halfAPairIsRefusedAsText() {
        assertThatThrownBy(() -> Event.of("Noted").withData("\uD83D")).isInstanceOf(InvalidRequestException.class);
    }

    private static EventTypes<Object> typesOf(Object record) {
        return EventTypes.<Object>of(List.of(record.getClass()));
    }

    private static String json(Object record) {
        return typesOf(record).encode(record).data().asText();
    }

    private static void comesBack(Object record) {
        assertThat(typesOf(record).decode(typesOf(record).encode(record))).isEqualTo(record);
    }

    private static void isRefused(Object record, String why) {
        assertThatIllegalArgumentException().isThrownBy(() -> json(record)).withMessageContaining(why);
    }
}
