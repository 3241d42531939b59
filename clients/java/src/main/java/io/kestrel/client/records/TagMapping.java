package io.kestrel.client.records;

import io.kestrel.model.Position;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How one component of a record becomes tags. */
final class TagMapping {
    /** Tags are compared byte for byte and kept for ever, so only types whose text can never change are allowed. */
    private static final Set<Type> PLAIN = Set.of(
            String.class,
            int.class,
            Integer.class,
            long.class,
            Long.class,
            boolean.class,
            Boolean.class,
            UUID.class,
            LocalDate.class);

    private final String component;
    private final String prefix;
    private final Method accessor;
    private final Function<Object, Stream<String>> texts;

    TagMapping(RecordComponent source) {
        String name = source.getAnnotation(EventTag.class).value();
        component = source.getDeclaringRecord().getSimpleName() + "." + source.getName();
        if (name.contains(":"))
            throw new IllegalArgumentException("write the tag name of " + component + " without a colon");
        prefix = (name.isEmpty() ? source.getName() : name) + ":";
        accessor = accessorOf(source);
        texts = textsOf(source.getGenericType());
    }

    String prefix() {
        return prefix;
    }

    void addTo(List<String> tags, Object event) {
        texts.apply(read(accessor, event)).forEach(text -> tags.add(prefix + text));
    }

    private Function<Object, Stream<String>> textsOf(Type type) {
        if (PLAIN.contains(type)) return value -> Stream.of(value.toString());
        if (type.equals(Position.class)) return value -> Stream.of(Long.toString(((Position) value).cursor()));
        if (type instanceof Class<?> plain && plain.isEnum()) return value -> Stream.of(((Enum<?>) value).name());
        if (type instanceof Class<?> wrapper && wrapper.isRecord() && wrapper.getRecordComponents().length == 1) {
            RecordComponent only = wrapper.getRecordComponents()[0];
            Method unwrap = accessorOf(only);
            return textsOf(only.getGenericType()).compose(value -> read(unwrap, value));
        }
        if (type instanceof ParameterizedType generic && generic.getRawType() instanceof Class<?> container) {
            Function<Object, Stream<String>> element = textsOf(generic.getActualTypeArguments()[0]);
            if (container.equals(Optional.class))
                return value -> ((Optional<?>) value).stream().flatMap(element);
            if (Collection.class.isAssignableFrom(container))
                return value -> ((Collection<?>) value).stream().flatMap(each -> element.apply(required(each)));
        }
        throw new IllegalArgumentException(component + " cannot be a tag, because " + type.getTypeName()
                + " has no lasting form as text. Use a string, or a record that wraps one.");
    }

    private Object read(Method getter, Object owner) {
        try {
            return required(getter.invoke(owner));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot read " + component, e);
        }
    }

    private Object required(@Nullable Object value) {
        if (value != null) return value;
        throw new IllegalArgumentException(component + " is null. A tag that may be absent must be an Optional.");
    }

    private static Method accessorOf(RecordComponent source) {
        Method accessor = source.getAccessor();
        accessor.setAccessible(true);
        return accessor;
    }
}
