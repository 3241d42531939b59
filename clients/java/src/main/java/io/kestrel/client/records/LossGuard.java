package io.kestrel.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.ser.BeanSerializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import com.fasterxml.jackson.databind.ser.ResolvableSerializer;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URL;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.sql.Date;
import java.sql.Time;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Refuses the values of which Jackson would silently write only a part. */
final class LossGuard extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;
    private static final int MILLIS_PER_SECOND = 1_000;

    /** Written with all that they hold, or element by element. Any other value of the JDK is read back and compared. */
    private static final List<Class<?>> WRITTEN_WHOLE = List.of(
            CharSequence.class,
            Number.class,
            Boolean.class,
            Character.class,
            UUID.class,
            URL.class,
            InetSocketAddress.class,
            Charset.class,
            ByteBuffer.class,
            java.util.Date.class,
            Optional.class,
            AtomicBoolean.class,
            AtomicReference.class,
            Iterable.class,
            Map.Entry.class);

    /** Jackson writes what an ordinary class shows through getters and public fields, and skips the rest. */
    private static JsonSerializer<?> withEveryField(Class<?> beanClass, BeanSerializer usual) {
        List<PropertyWriter> written = new ArrayList<>();
        usual.properties().forEachRemaining(written::add);
        List<Field> unnamed = new ArrayList<>();
        Map<Field, AnnotatedMember> named = new LinkedHashMap<>();
        for (Field field : OwnFields.stateOf(beanClass)) {
            written.stream()
                    .filter(property -> shows(property, field))
                    .findFirst()
                    .ifPresentOrElse(property -> named.put(field, property.getMember()), () -> unnamed.add(field));
        }
        int spareProperties = written.size() - named.size();
        // Such a field would come back for as long as it had its first value, and so pass the application's tests.
        if (!unnamed.isEmpty() && unnamed.size() > spareProperties)
            throw new IllegalArgumentException(leftOut(unnamed.get(0)));
        named.entrySet()
                .removeIf(each -> each.getValue() instanceof AnnotatedField
                        || !each.getKey().trySetAccessible());
        return unnamed.isEmpty() && named.isEmpty() ? usual : new FieldsThatComeBack(usual, unnamed, named);
    }

    private static String leftOut(Field field) {
        return field.getDeclaringClass().getName() + "." + field.getName()
                + " would be left out. Give it a getter of its name, mark it transient, or use a record.";
    }

    /** Jackson writes a list, a map or a number as that, whatever else its class holds. */
    private static JsonSerializer<?> withNoOwnField(BeanDescription bean, JsonSerializer<?> usual) {
        JsonSerializer<?> guarded = usual;
        for (Field field : OwnFields.of(bean.getBeanClass())) {
            guarded = new Only<Object>(
                    guarded,
                    property -> OwnFields.isPromised(field, property.getType()),
                    value -> OwnFields.onlyHoldsTheElements(field, bean, value),
                    field.getDeclaringClass().getName() + "." + field.getName()
                            + " would be left out. Make it a component of a record, or copy the rest into a class of the JDK.");
        }
        return guarded;
    }

    private static boolean shows(PropertyWriter property, Field field) {
        return property.getName().equalsIgnoreCase(field.getName())
                || property.getMember().getName().equals(field.getName());
    }

    @Override
    public JsonSerializer<?> modifySerializer(
            SerializationConfig config, BeanDescription bean, JsonSerializer<?> usual) {
        Class<?> type = bean.getBeanClass();
        if (usual instanceof BeanSerializer ofBean) return withEveryField(type, ofBean);
        if (Enum.class.isAssignableFrom(type) || JsonNode.class.isAssignableFrom(type)) return usual;
        return withNoOwnField(bean, withEveryPart(config, type, usual));
    }

    private static JsonSerializer<?> withEveryPart(SerializationConfig config, Class<?> type, JsonSerializer<?> usual) {
        if (Path.class.isAssignableFrom(type))
            return new Only<Path>(
                    usual, Path::isAbsolute, "a relative Path would be stored as an absolute one. Use a String.");
        if (type == Pattern.class)
            return new Only<Pattern>(
                    usual,
                    pattern -> Pattern.compile(pattern.pattern()).flags() == pattern.flags(),
                    "a Pattern would lose its flags. Write them into it, as in (?i).");
        if (Time.class.isAssignableFrom(type))
            return new Only<Time>(
                    usual,
                    time -> time.getTime() % MILLIS_PER_SECOND == 0,
                    "a java.sql.Time would lose its milliseconds. Use a LocalTime.");
        if (Date.class.isAssignableFrom(type))
            return new Only<Date>(
                    usual,
                    date -> Date.valueOf(date.toLocalDate()).equals(date),
                    "a java.sql.Date would lose its time of day. Use a LocalDate or an Instant.");
        if (Calendar.class.isAssignableFrom(type))
            return new Only<Calendar>(
                    usual,
                    calendar -> calendar.getTimeZone().hasSameRules(config.getTimeZone()),
                    "a Calendar would lose its time zone. Use a ZonedDateTime.");
        if (InetAddress.class.isAssignableFrom(type))
            return new Only<InetAddress>(
                    usual,
                    address -> address.toString().startsWith("/"),
                    "an InetAddress with a name would lose its address. Use a String.");
        boolean needsNoTrial = type.isPrimitive()
                || !OwnFields.isOfTheJdk(type)
                || type.getPackageName().equals("java.time")
                || WRITTEN_WHOLE.stream().anyMatch(whole -> whole.isAssignableFrom(type));
        return needsNoTrial && !TimeZone.class.isAssignableFrom(type) ? usual : new ValueThatComesBack(usual);
    }

    @Override
    public JsonSerializer<?> modifyCollectionSerializer(
            SerializationConfig config, CollectionType type, BeanDescription bean, JsonSerializer<?> usual) {
        return withNoOwnField(bean, usual);
    }

    @Override
    public JsonSerializer<?> modifyMapSerializer(
            SerializationConfig config, MapType type, BeanDescription bean, JsonSerializer<?> usual) {
        JsonSerializer<?> whole = Properties.class.isAssignableFrom(bean.getBeanClass())
                ? new Only<Properties>(
                        usual,
                        all -> all.keySet().containsAll(all.stringPropertyNames()),
                        "Properties would lose their defaults. Use a Map.")
                : usual;
        return new Only<Map<?, ?>>(
                withNoOwnField(bean, withEveryEntry(bean.getBeanClass(), whole)),
                LossGuard::survivesSorting,
                "a map would lose an entry, since two of its keys compare as equal.");
    }

    /** Where an LRU map's own class is declared, it is read back into a new one, which has the default capacity. */
    private static JsonSerializer<?> withEveryEntry(Class<?> type, JsonSerializer<?> usual) {
        if (OwnFields.isOfTheJdk(type) || !LinkedHashMap.class.isAssignableFrom(type)) return usual;
        return new Only<Map<?, ?>>(
                withEveryEntry(type.getSuperclass(), usual),
                property -> OwnFields.names(property.getType(), type),
                map -> fitsANew(type, map),
                "a new " + type.getName() + " would evict some of these entries as they are read back. Declare a Map.");
    }

    @SuppressWarnings("unchecked") // It is given the entries of a map of its own class.
    private static boolean fitsANew(Class<?> type, Map<?, ?> entries) {
        try {
            Constructor<?> plain = type.getDeclaredConstructor();
            plain.trySetAccessible();
            var fresh = (Map<Object, Object>) plain.newInstance();
            fresh.putAll(entries);
            return fresh.size() == entries.size();
        } catch (ReflectiveOperationException cannotBeMade) {
            // Nor can Jackson make one, which reading the record back shows.
            return true;
        }
    }

    /** Jackson refuses keys that cannot be compared at all. */
    private static boolean survivesSorting(Map<?, ?> map) {
        return map instanceof SortedMap
                || !map.keySet().stream().allMatch(Comparable.class::isInstance)
                || new TreeSet<Object>(map.keySet()).size() == map.size();
    }

    @Override
    public JsonSerializer<?> modifyKeySerializer(
            SerializationConfig config, JavaType type, BeanDescription bean, JsonSerializer<?> usual) {
        return type.hasRawClass(String.class) || type.isEnumType() ? usual : new KeyThatComesBack(usual);
    }

    private static final class Only<T> extends JsonSerializer<T> implements ContextualSerializer {
        private final JsonSerializer<T> usual;
        private final Predicate<BeanProperty> appliesTo;
        private final Predicate<T> isWrittenWhole;
        private final String otherwise;

        Only(JsonSerializer<?> usual, Predicate<T> isWrittenWhole, String otherwise) {
            this(usual, property -> true, isWrittenWhole, otherwise);
        }

        @SuppressWarnings("unchecked") // Jackson has chosen it for this type.
        Only(
                JsonSerializer<?> usual,
                Predicate<BeanProperty> appliesTo,
                Predicate<T> isWrittenWhole,
                String otherwise) {
            this.usual = (JsonSerializer<T>) usual;
            this.appliesTo = appliesTo;
            this.isWrittenWhole = isWrittenWhole;
            this.otherwise = otherwise;
        }

        @Override
        public JsonSerializer<?> createContextual(SerializerProvider provider, BeanProperty property)
                throws JsonMappingException {
            JsonSerializer<?> inContext = provider.handleSecondaryContextualization(usual, property);
            if (property != null && !appliesTo.test(property)) return inContext;
            return new Only<T>(inContext, appliesTo, isWrittenWhole, otherwise);
        }

        @Override
        public void serialize(T value, JsonGenerator json, SerializerProvider provider) throws IOException {
            if (!isWrittenWhole.test(value)) throw JsonMappingException.from(json, otherwise);
            usual.serialize(value, json, provider);
        }
    }

    /** Its text need not say all that it is, as for a relative File, or a TimeZone with rules of its own. */
    private static final class ValueThatComesBack extends JsonSerializer<Object> implements ContextualSerializer {
        private final JsonSerializer<Object> usual;

        @SuppressWarnings("unchecked") // Jackson has chosen it for this type.
        ValueThatComesBack(JsonSerializer<?> usual) {
            this.usual = (JsonSerializer<Object>) usual;
        }

        @Override
        public JsonSerializer<?> createContextual(SerializerProvider provider, BeanProperty property)
                throws JsonMappingException {
            return new ValueThatComesBack(provider.handleSecondaryContextualization(usual, property));
        }

        @Override
        public void serialize(Object value, JsonGenerator json, SerializerProvider provider) throws IOException {
            try (TokenBuffer alone = new TokenBuffer(json.getCodec(), false)) {
                usual.serialize(value, alone, provider);
                Class<?> type = knownAs(value);
                try (JsonParser written = alone.asParser()) {
                    if (!isSame(value, written.readValueAs(type)))
                        throw JsonMappingException.from(
                                json,
                                "this " + type.getName() + " would come back as another. Use a String, or a record.");
                }
                alone.serialize(json);
            }
        }

        /** Jackson knows the JDK's hidden classes only by their parents. */
        private static Class<?> knownAs(Object value) {
            Class<?> type = value instanceof TimeZone ? TimeZone.class : value.getClass();
            while (!type.getModule().isExported(type.getPackageName())) type = type.getSuperclass();
            return type;
        }

        private static boolean isSame(Object value, Object back) {
            if (value instanceof TimeZone zone && back instanceof TimeZone other)
                return zone.getID().equals(other.getID()) && other.hasSameRules(zone);
            return value.equals(back);
        }
    }

    /** A getter may show a field under another name, or convert it. Reading the object back tells that from a field that is lost. */
    private static final class FieldsThatComeBack extends JsonSerializer<Object> implements ResolvableSerializer {
        private final BeanSerializer usual;
        private final List<Field> fields;
        private final Map<Field, AnnotatedMember> getters;

        FieldsThatComeBack(BeanSerializer usual, List<Field> fields, Map<Field, AnnotatedMember> getters) {
            this.getters = getters;
            this.usual = usual;
            this.fields = fields;
        }

        @Override
        public void resolve(SerializerProvider provider) throws JsonMappingException {
            usual.resolve(provider);
        }

        @Override
        public void serialize(Object bean, JsonGenerator json, SerializerProvider provider) throws IOException {
            List<Field> converted = new ArrayList<>(0);
            getters.forEach((field, getter) -> {
                if (OwnFields.isConverted(field, bean, getter.getValue(bean))) converted.add(field);
            });
            if (fields.isEmpty() && converted.isEmpty()) {
                usual.serialize(bean, json, provider);
                return;
            }
            try (TokenBuffer alone = new TokenBuffer(json.getCodec(), false)) {
                usual.serialize(bean, alone, provider);
                for (Field field : converted) {
                    if (!comesBack(field, bean, alone.asParser()))
                        throw JsonMappingException.from(
                                json,
                                field.getDeclaringClass().getName() + "." + field.getName()
                                        + " would come back changed. Have its getter return it as it is.");
                }
                for (Field field : fields) {
                    if (!comesBack(field, bean, alone.asParser()))
                        throw JsonMappingException.from(json, leftOut(field));
                }
                alone.serialize(json);
            }
        }

        private static boolean comesBack(Field field, Object bean, JsonParser written) throws IOException {
            try (written) {
                return field.trySetAccessible()
                        && Objects.deepEquals(field.get(bean), field.get(written.readValueAs(bean.getClass())));
            } catch (JsonProcessingException | IllegalAccessException unreadable) {
                return false;
            }
        }
    }

    /** A key becomes text, by its {@code toString} if Jackson knows no better, and that need not say what the key is. */
    private static final class KeyThatComesBack extends JsonSerializer<Object> {
        private final JsonSerializer<Object> usual;

        @SuppressWarnings("unchecked") // Jackson has chosen it for this type.
        KeyThatComesBack(JsonSerializer<?> usual) {
            this.usual = (JsonSerializer<Object>) usual;
        }

        @Override
        public void serialize(Object key, JsonGenerator json, SerializerProvider provider) throws IOException {
            if (!(key instanceof String || key instanceof Enum || comesBack(key, json, provider)))
                throw JsonMappingException.from(
                        json,
                        "a " + key.getClass().getName() + " as a map's key would not be read back as the same key."
                                + " Use a string, or a list of records.");
            usual.serialize(key, json, provider);
        }

        private boolean comesBack(Object key, JsonGenerator json, SerializerProvider provider) throws IOException {
            try (TokenBuffer alone = new TokenBuffer(json.getCodec(), false)) {
                alone.writeStartObject();
                usual.serialize(key, alone, provider);
                alone.writeNull();
                alone.writeEndObject();
                // A zone's own class is hidden, and Jackson knows it only by its parent.
                Class<?> type = key instanceof ZoneId ? ZoneId.class : key.getClass();
                JavaType map = provider.getTypeFactory().constructMapType(Map.class, type, Object.class);
                return json.getCodec()
                        .<Map<?, ?>>readValue(alone.asParser(), map)
                        .containsKey(key);
            } catch (JsonProcessingException unreadable) {
                return false;
            }
        }
    }
}
