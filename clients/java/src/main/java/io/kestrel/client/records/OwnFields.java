package io.kestrel.client.records;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields that a class adds to a list, a map, a number or the like, which Jackson writes as if it were the JDK's own. */
final class OwnFields {
    /** Their lists and maps hold a session, a locale or the like, and none of the application's data beside the elements. */
    private static final Pattern OF_A_LIBRARY = Pattern.compile("(org\\.(hibernate|springframework|jooq|bson)"
            + "|org\\.eclipse\\.(persistence|collections)|org\\.apache\\.(openjpa|avro|commons\\.collections4?)"
            + "|com\\.google\\.(common|gson|protobuf)|io\\.(ebean|vavr)|it\\.unimi|kotlinx?|scala|groovy|clojure)\\.");

    private static final Pattern CAPACITY =
            Pattern.compile("(?i)(m|max|maximum|lru|cache|cap|capacity|limit|size|entries|elements|items|count|_)+");

    private OwnFields() {}

    /** All that are neither static nor transient, the inherited ones too. */
    static List<Field> stateOf(Class<?> owner) {
        List<Field> fields = new ArrayList<>();
        for (Class<?> type = owner; type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!field.isSynthetic() && (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
                    fields.add(field);
            }
        }
        return fields;
    }

    static List<Field> of(Class<?> owner) {
        return stateOf(owner).stream()
                .filter(field -> !isOfTheJdk(field.getDeclaringClass()))
                .toList();
    }

    static boolean isOfTheJdk(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
    }

    /** Any field may be data, except a hidden one of a known library's class that is not the declared one. */
    static boolean isPromised(Field field, JavaType declared) {
        return !isOfALibrary(field)
                || Modifier.isPublic(field.getModifiers())
                || names(declared, field.getDeclaringClass());
    }

    /** At any depth of its type arguments. */
    static boolean names(JavaType declared, Class<?> type) {
        if (declared.isTypeOrSubTypeOf(type)) return true;
        for (int i = 0; i < declared.containedTypeCount(); i++) {
            if (names(declared.containedType(i), type)) return true;
        }
        return declared.getContentType() != null && names(declared.getContentType(), type);
    }

    /** Whether a getter plainly shows something else. A defensive copy need not be equal, so only plain values and sizes are compared. */
    static boolean isConverted(Field accessible, Object owner, @Nullable Object shown) {
        try {
            Object held = accessible.get(owner);
            if (held instanceof Collection<?> all)
                return shown instanceof Collection<?> some && some.size() != all.size();
            if (held instanceof Map<?, ?> all) return shown instanceof Map<?, ?> some && some.size() != all.size();
            boolean isPlain = held instanceof Enum || (held instanceof Comparable && isOfTheJdk(held.getClass()));
            return isPlain
                    && !Objects.equals(held, shown)
                    && !String.valueOf(held).equals(String.valueOf(shown));
        } catch (IllegalAccessException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** Nothing tells an offset from a discount, so outside the known libraries a field must be seen to hold no more than is written. */
    static boolean onlyHoldsTheElements(Field field, BeanDescription bean, Object owner) {
        if (!(owner instanceof Iterable || owner instanceof Map || owner instanceof Map.Entry)) return false;
        if (inheritsItsStorage(owner.getClass())) return isCapacityOfACache(field);
        if (!isOfALibrary(field)) return holds(owner, field, value -> isJustTheElements(owner, field, value));
        return looksLikeStorage(field, bean, owner) || holds(owner, field, value -> isPartOf(owner, value));
    }

    private static boolean isOfALibrary(Field field) {
        return OF_A_LIBRARY.matcher(field.getDeclaringClass().getName()).lookingAt();
    }

    /** The JDK's own recipe for an LRU map: a class that evicts the eldest entry, and has one number that says when. */
    private static boolean isCapacityOfACache(Field field) {
        Class<?> cache = field.getDeclaringClass();
        return LinkedHashMap.class.isAssignableFrom(cache)
                && (field.getType() == int.class || field.getType() == long.class)
                && CAPACITY.matcher(field.getName()).matches()
                && of(cache).size() == 1
                && Arrays.stream(cache.getDeclaredMethods())
                        .anyMatch(method -> method.getName().equals("removeEldestEntry"));
    }

    private static boolean isJustTheElements(Object owner, Field field, Object value) {
        if (owner instanceof Map.Entry<?, ?>) return !field.getType().isPrimitive() && isPartOf(owner, value);
        List<@Nullable Object> elements = elementsOf(owner);
        if (value instanceof Integer number) return field.getName().equals("size") && number == elements.size();
        if (!value.getClass().isArray())
            return (value instanceof Iterable || value instanceof Map)
                    && elementsOf(value).equals(elements);
        // The rest of an array is spare capacity if it is still blank.
        Object blank = Array.get(Array.newInstance(value.getClass().getComponentType(), 1), 0);
        int length = Array.getLength(value);
        return length >= elements.size()
                && IntStream.range(0, length)
                        .allMatch(i ->
                                Objects.equals(Array.get(value, i), i < elements.size() ? elements.get(i) : blank));
    }

    private static List<@Nullable Object> elementsOf(Object container) {
        List<@Nullable Object> elements = new ArrayList<>();
        Iterable<?> all = container instanceof Map<?, ?> map ? map.entrySet() : (Iterable<?>) container;
        all.forEach(elements::add);
        return elements;
    }

    private static boolean looksLikeStorage(Field field, BeanDescription bean, Object owner) {
        Class<?> type = field.getType();
        boolean isMachinery = type.isArray()
                || type.isInterface()
                || type == int.class
                || type == boolean.class
                || Iterable.class.isAssignableFrom(type)
                || Map.class.isAssignableFrom(type);
        boolean isShown = bean.findProperties().stream()
                        .anyMatch(property -> property.getName().equals(field.getName()))
                || Arrays.stream(owner.getClass().getMethods())
                        .anyMatch(method -> method.getParameterCount() == 0
                                && method.getName().equals(field.getName())
                                && !isOfACollection(method));
        return isMachinery && (!isShown || field.getName().equals("size"));
    }

    private static boolean isOfACollection(Method method) {
        return Stream.of(List.class, NavigableSet.class, NavigableMap.class)
                .flatMap(type -> Arrays.stream(type.getMethods()))
                .anyMatch(usual -> usual.getName().equals(method.getName()));
    }

    private static boolean inheritsItsStorage(Class<?> type) {
        if (!isOfTheJdk(type)) return inheritsItsStorage(type.getSuperclass());
        return type != Object.class && !Modifier.isAbstract(type.getModifiers());
    }

    /** A field that is null holds nothing that could be lost. */
    private static boolean holds(Object owner, Field field, Predicate<Object> expected) {
        try {
            if (!field.trySetAccessible()) return false;
            Object value = field.get(owner);
            return value == null || expected.test(value);
        } catch (IllegalAccessException hidden) {
            return false;
        }
    }

    private static boolean isPartOf(Object owner, Object value) {
        if (value.equals(owner)) return true;
        if (owner instanceof Map.Entry<?, ?> entry)
            return value.equals(entry.getKey()) || value.equals(entry.getValue());
        if (owner instanceof Map<?, ?> map) return has(map.keySet(), value) || has(map.values(), value);
        return owner instanceof Collection<?> elements && has(elements, value);
    }

    /** The {@code contains} of a sorted collection throws for a value of another class. */
    private static boolean has(Collection<?> elements, Object value) {
        return elements.stream().anyMatch(value::equals);
    }
}
