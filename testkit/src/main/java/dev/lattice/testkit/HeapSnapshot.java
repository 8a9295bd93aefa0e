package dev.lattice.testkit;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of every object that a process can reach, which can be written back in place. It covers the fields of the
 * included classes, lambdas' captured values, arrays, and the JDK's collections; other JDK objects count as immutable.
 */
final class HeapSnapshot {
    private static final String PACKAGE_PREFIX = "dev.lattice.";

    private final Predicate<Class<?>> isIncluded;
    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ArrayDeque<Object> unvisited = new ArrayDeque<>();
    private final List<Runnable> fieldWrites = new ArrayList<>();
    private final List<Runnable> collectionWrites = new ArrayList<>();

    HeapSnapshot(Object root, Predicate<Class<?>> isIncluded) {
        this.isIncluded = isIncluded;
        addObject(root);
        while (!unvisited.isEmpty()) {
            saveObject(unvisited.remove());
        }
    }

    void restore() {
        // A collection's order can depend on the fields of its elements.
        fieldWrites.forEach(Runnable::run);
        collectionWrites.forEach(Runnable::run);
    }

    private void addObject(@Nullable Object object) {
        if (object != null && visited.add(object)) {
            unvisited.add(object);
        }
    }

    private void saveObject(Object object) {
        Class<?> type = object.getClass();
        if (type.isArray()) {
            saveArray(object);
        } else if (type.getName().startsWith(PACKAGE_PREFIX)) {
            if (type.isSynthetic() || isIncluded.test(type)) {
                saveFields(object);
            }
        } else if (object instanceof Map<?, ?> map) {
            saveMap(map);
        } else if (object instanceof Collection<?> collection) {
            saveCollection(collection);
        } else if (object instanceof Optional<?> optional) {
            addObject(optional.orElse(null));
        } else if (object instanceof BitSet bits) {
            long[] words = bits.toLongArray();
            fieldWrites.add(() -> {
                bits.clear();
                bits.or(BitSet.valueOf(words));
            });
        }
    }

    private void saveArray(Object array) {
        int length = Array.getLength(array);
        Object copy = Array.newInstance(array.getClass().getComponentType(), length);
        System.arraycopy(array, 0, copy, 0, length);
        fieldWrites.add(() -> System.arraycopy(copy, 0, array, 0, length));
        if (array instanceof Object[] elements) {
            Arrays.stream(elements).forEach(this::addObject);
        }
    }

    private void saveFields(Object object) {
        for (Class<?> type = object.getClass();
                type.getName().startsWith(PACKAGE_PREFIX);
                type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    saveField(object, field);
                }
            }
        }
    }

    private void saveField(Object object, Field field) {
        field.setAccessible(true);
        try {
            Object value = field.get(object);
            addObject(value);
            if (!Modifier.isFinal(field.getModifiers())) {
                fieldWrites.add(() -> writeField(object, field, value));
            }
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("Cannot read field=" + field, exception);
        }
    }

    private static void writeField(Object object, Field field, @Nullable Object value) {
        try {
            field.set(object, value);
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("Cannot write field=" + field, exception);
        }
    }

    private <K, V> void saveMap(Map<K, V> map) {
        var keys = new ArrayList<>(map.keySet());
        var values = new ArrayList<>(map.values());
        keys.forEach(this::addObject);
        values.forEach(this::addObject);
        collectionWrites.add(() -> {
            if (!hasSameElements(map.keySet(), keys) || !hasSameElements(map.values(), values)) {
                map.clear();
                for (int index = 0; index < keys.size(); index++) {
                    map.put(keys.get(index), values.get(index));
                }
            }
        });
    }

    private <T> void saveCollection(Collection<T> collection) {
        var elements = new ArrayList<>(collection);
        elements.forEach(this::addObject);
        collectionWrites.add(() -> {
            if (!hasSameElements(collection, elements)) {
                collection.clear();
                collection.addAll(elements);
            }
        });
    }

    /** An immutable collection always has the same elements, so it is never written. */
    private static boolean hasSameElements(Collection<?> collection, List<?> elements) {
        int index = 0;
        for (Object element : collection) {
            if (index == elements.size() || element != elements.get(index++)) {
                return false;
            }
        }
        return index == elements.size();
    }
}
