package io.kestrel.client.records;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.Version;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers.NumberDeserializer;
import com.fasterxml.jackson.databind.introspect.AccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.DefaultAccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.kestrel.model.Position;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A record as a JSON object with a field for each component. Times are ISO 8601 text. */
final class DefaultJson {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .annotationIntrospector(new RefusedAnnotations())
            .addModules(new Jdk8Module(), new JavaTimeModule(), SqlTimes.module())
            .addModule(new SimpleModule()
                    .addDeserializer(Number.class, new AllDigits())
                    .setSerializerModifier(new LossGuard()))
            // Two keys of a map may have the same text.
            .enable(StreamWriteFeature.STRICT_DUPLICATE_DETECTION)
            .accessorNaming(new OnlyComponents())
            // A repeated decision is recognised by its bytes, so the same record must give the same ones.
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .withConfigOverride(
                    Position.Origin.class,
                    origin -> origin.setIncludeAsProperty(
                            JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS)))
            .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS, SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
            // A newer version of the application may have added a field.
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            // Neither an offset nor the cents of a price may change on the way back.
            .disable(
                    DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE,
                    DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID)
            .build();

    /** No {@code BigDecimal} is written so, since its exponent has a sign. */
    private static final Pattern AS_JAVA_PRINTS_A_DOUBLE = Pattern.compile("-?\\d\\.\\d{1,17}E\\d+");

    private DefaultJson() {}

    /** An event that cannot be read back would stop every later decision and view that meets it, so it is tried first. */
    static byte[] write(Object record) throws IOException {
        byte[] json = MAPPER.writeValueAsBytes(record);
        try {
            read(json, record.getClass());
        } catch (JsonProcessingException unreadable) {
            throw new IOException(
                    "it could not be read back. Use records, or give your own mapper to EventTypes.withFormat. "
                            + unreadable.getMessage(),
                    unreadable);
        }
        return json;
    }

    static Object read(byte[] json, Class<?> record) throws IOException {
        try (JsonParser parser = new AllDigitsInTrees(MAPPER.createParser(json))) {
            return MAPPER.readValue(parser, record);
        }
    }

    /** Jackson also asks this for a number in an {@code Object}. It stays a Double unless that would change a digit. */
    private static final class AllDigits extends JsonDeserializer<Number> {
        @Override
        public Number deserialize(JsonParser json, DeserializationContext context) throws IOException {
            Number usual = (Number) NumberDeserializer.instance.deserialize(json, context);
            if (!json.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) return usual;
            return isPrintOfADouble(json.getText()) ? usual : new BigDecimal(json.getText());
        }
    }

    /** The same for a {@code JsonNode}, for which Jackson asks the parser. */
    private static final class AllDigitsInTrees extends JsonParserDelegate {
        AllDigitsInTrees(JsonParser json) {
            super(json);
        }

        @Override
        public NumberTypeFP getNumberTypeFP() throws IOException {
            return hasToken(JsonToken.VALUE_NUMBER_FLOAT) && !isPrintOfADouble(getText())
                    ? NumberTypeFP.BIG_DECIMAL
                    : super.getNumberTypeFP();
        }
    }

    private static boolean isPrintOfADouble(String number) {
        double value = Double.parseDouble(number);
        if (!Double.isFinite(value)) return false;
        BigDecimal written = new BigDecimal(number);
        if (written.compareTo(BigDecimal.valueOf(value)) == 0) return true;
        if (Math.abs(value) < 1e16 || !AS_JAVA_PRINTS_A_DOUBLE.matcher(number).matches()) return false;
        // Java 19 changed the digits with which such large doubles are printed.
        var digits = new MathContext(written.precision(), RoundingMode.HALF_EVEN);
        return written.compareTo(new BigDecimal(value).round(digits)) == 0;
    }

    /** A method such as {@code isFree()} is derived from the event, and is no part of it. */
    private static final class OnlyComponents extends DefaultAccessorNamingStrategy.Provider {
        private static final long serialVersionUID = 1;

        @Override
        public AccessorNamingStrategy forRecord(MapperConfig<?> config, AnnotatedClass record) {
            return new DefaultAccessorNamingStrategy.RecordNaming(config, record) {
                @Override
                public @Nullable String findNameForRegularGetter(AnnotatedMethod method, String name) {
                    return _fieldNames.contains(name) ? name : null;
                }

                @Override
                public @Nullable String findNameForIsGetter(AnnotatedMethod method, String name) {
                    return null;
                }
            };
        }
    }

    /**
     * In the shaded client this Jackson is a private copy, which does not know the application's annotations. To overlook a
     * {@code JsonIgnore} would put a secret in the log for good, so they are refused, in the plain client too.
     */
    private static final class RefusedAnnotations extends NopAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        /** Jackson asks this of every annotation that it meets, however deep in the record. */
        @Override
        public boolean isAnnotationBundle(Annotation annotation) {
            String name = annotation.annotationType().getName();
            if (!name.contains(".jackson.")) return false;
            throw new IllegalArgumentException(
                    "@" + name + " would be ignored. Give your own mapper to EventTypes.withFormat.");
        }

        @Override
        public Version version() {
            return Version.unknownVersion();
        }
    }
}
