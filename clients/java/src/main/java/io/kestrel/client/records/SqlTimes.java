package io.kestrel.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.std.DateDeserializers.SqlDateDeserializer;
import com.fasterxml.jackson.databind.deser.std.DateDeserializers.TimestampDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.sql.Date;
import java.sql.Timestamp;
import java.text.DateFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The times of JDBC, which Jackson would change: it cuts a Timestamp to milliseconds, and reads a local date as one in UTC. */
final class SqlTimes {
    private static final int NANOS_PER_MILLI = 1_000_000;
    private static final Pattern FRACTION = Pattern.compile("\\.(\\d{1,9})");
    private static final Pattern DAY = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

    private SqlTimes() {}

    static Module module() {
        return new SimpleModule()
                .addSerializer(Timestamp.class, new TimestampWriter())
                .addDeserializer(Timestamp.class, new TimestampReader())
                .addDeserializer(Date.class, new DateReader());
    }

    /** Whole milliseconds keep Jackson's own text, since a resend is recognised by its bytes. */
    private static final class TimestampWriter extends JsonSerializer<Timestamp> {
        @Override
        public void serialize(Timestamp time, JsonGenerator json, SerializerProvider provider) throws IOException {
            if (time.getNanos() % NANOS_PER_MILLI == 0) {
                provider.defaultSerializeDateValue(time, json);
                return;
            }
            var format = (DateFormat) provider.getConfig().getDateFormat().clone();
            String nanos = String.format(Locale.ROOT, ".%09d", time.getNanos());
            json.writeString(FRACTION.matcher(format.format(time)).replaceFirst(nanos));
        }
    }

    private static final class TimestampReader extends JsonDeserializer<Timestamp> {
        private final TimestampDeserializer toTheMillisecond = new TimestampDeserializer();

        @Override
        public @Nullable Timestamp deserialize(JsonParser json, DeserializationContext context) throws IOException {
            Matcher fraction = FRACTION.matcher(json.getText());
            Timestamp time = toTheMillisecond.deserialize(json, context);
            if (time != null && fraction.find())
                time.setNanos(Integer.parseInt((fraction.group(1) + "00000000").substring(0, 9)));
            return time;
        }
    }

    private static final class DateReader extends JsonDeserializer<Date> {
        private final SqlDateDeserializer inUtc = new SqlDateDeserializer();

        @Override
        public @Nullable Date deserialize(JsonParser json, DeserializationContext context) throws IOException {
            String text = json.getText();
            return DAY.matcher(text).matches() ? Date.valueOf(text) : inUtc.deserialize(json, context);
        }
    }
}
