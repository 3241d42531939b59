package io.kestrel.client.records;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** The fields that a class adds to a list, a map, a number or the like, which Jackson writes as if it were the JDK's own. */
final class OwnFields {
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

    /** What is declared as a {@code List} promises only its elements. A library's list also has a session or a locale, but hides it. */
    static boolean isPromised(Field field, JavaType declared) {
        if (Modifier.isPublic(field.getModifiers()) || declared.isTypeOrSubTypeOf(field.getDeclaringClass()))
            return true;
        for (int i = 0; i < declared.containedTypeCount(); i++) {
            if (isPromised(field, declared.containedType(i))) return true;
        }
        return declared.getContentType() != null && isPromised(field, declared.getContentType());
    }

    /** The collections of a library keep their elements in fields of their own, and must not be refused for those. */
    static boolean onlyHoldsTheElements(Field field, BeanDescription bean, Object owner) {
        if (!(owner instanceof Iterable || owner instanceof Map || owner instanceof Map.Entry)) return false;
        if (inheritsItsStorage(owner.getClass())) return false;
        Class<?> type = field.getType();
        boolean isMachinery = type.isArray()
                || type.isInterface()
                || type == int.class
                || type == boolean.class
                || Iterable.class.isAssignableFrom(type)
                || Map.class.isAssignableFrom(type);
        boolean isShown = bean.findProperties().stream()
                .anyMatch(property -> property.getName().equals(field.getName()));
        return (isMachinery && (!isShown || field.getName().equals("size"))) || isPartOf(owner, field);
    }

    private static boolean inheritsItsStorage(Class<?> type) {
        if (!isOfTheJdk(type)) return inheritsItsStorage(type.getSuperclass());
        return type != Object.class && !Modifier.isAbstract(type.getModifiers());
    }

    private static boolean isPartOf(Object owner, Field field) {
        try {
            if (!field.trySetAccessible()) return false;
            Object value = field.get(owner);
            if (value == null || value.equals(owner)) return true;
            if (owner instanceof Map.Entry<?, ?> entry)
                return value.equals(entry.getKey()) || value.equals(entry.getValue());
            if (owner instanceof Map<?, ?> map) return has(map.keySet(), value) || has(map.values(), value);
            return owner instanceof Collection<?> elements && has(elements, value);
        } catch (IllegalAccessException hidden) {
            return false;
        }
    }

    /** The {@code contains} of a sorted collection throws for a value of another class. */
    private static boolean has(Collection<?> elements, Object value) {
        return elements.stream().anyMatch(value::equals);
    }
}
