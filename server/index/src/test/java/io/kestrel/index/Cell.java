package io.kestrel.index;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A place in a graph of objects. What cannot be changed, such as a record, is replaced by a copy in the cell that holds it. */
record Cell(String name, Supplier<@Nullable Object> getter, Consumer<Object> setter) {
    /** All that can be reached through the project's objects. A field is named like {@code Memtable.after}. */
    static List<Cell> allIn(Object root) {
        List<Cell> found = new ArrayList<>();
        new Cell("", () -> root, _ -> {}).search(found, Collections.newSetFromMap(new IdentityHashMap<>()));
        return found;
    }

    @Nullable
    Object get() {
        return getter.get();
    }

    @SuppressWarnings("unchecked")
    private void search(List<Cell> found, Set<Object> seen) {
        Object held = get();
        if (held == null) return;
        found.add(this);
        if (!seen.add(held)) return;
        List<Cell> inner = new ArrayList<>();
        switch (held) {
            case Map<?, ?> any -> {
                var map = (Map<Object, Object>) any;
                for (Object key : map.keySet()) {
                    inner.add(new Cell(name + " key", () -> key, _ -> {}));
                    inner.add(new Cell(name + " value", () -> map.get(key), value -> map.put(key, value)));
                }
            }
            case Collection<?> all -> {
                for (Object each : all.toArray()) inner.add(new Cell(name + " element", () -> each, _ -> {}));
            }
            case Object[] all -> {
                for (int i = 0; i < all.length; i++) {
                    int at = i;
                    if (all[at] != null)
                        inner.add(new Cell(name + " element", () -> all[at], value -> all[at] = value));
                }
            }
            default -> {
                if (!held.getClass().getName().startsWith("io.kestrel")) return;
                for (Field field : held.getClass().getDeclaredFields()) {
                    if (!Modifier.isStatic(field.getModifiers())) inner.add(cellOf(field));
                }
            }
        }
        for (Cell cell : inner) cell.search(found, seen);
    }

    private Cell cellOf(Field field) {
        field.setAccessible(true);
        Class<?> type = field.getDeclaringClass();
        Object first = get();
        Supplier<@Nullable Object> owner = type.isRecord() ? getter : () -> first;
        return new Cell(type.getSimpleName() + "." + field.getName(), () -> read(field, owner.get()), value -> {
            try {
                if (type.isRecord()) setter.accept(copyWith(field, value));
                else field.set(first, value);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(e.getMessage(), e);
            }
        });
    }

    private Object copyWith(Field changed, Object value) throws ReflectiveOperationException {
        Class<?> type = changed.getDeclaringClass();
        RecordComponent[] components = type.getRecordComponents();
        @Nullable Object[] values = new Object[components.length];
        for (int i = 0; i < values.length; i++) {
            Field field = type.getDeclaredField(components[i].getName());
            field.setAccessible(true);
            values[i] = field.equals(changed) ? value : field.get(get());
        }
        var constructor = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(values);
    }

    private static @Nullable Object read(Field field, @Nullable Object owner) {
        try {
            return owner == null ? null : field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
