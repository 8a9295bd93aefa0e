package dev.lattice.ot;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last result of a function whose time is linear in the size of a set, and charges each new one. The leaves, lines and edited
 * ranges of one run all have the same set, which can have megabytes.
 */
final class AttributesCache<T> {
    private final Meter meter;
    private final Function<Attributes, T> function;
    private @Nullable Attributes lastAttributes;
    private @Nullable T lastResult;

    AttributesCache(Meter meter, Function<Attributes, T> function) {
        this.meter = meter;
        this.function = function;
    }

    T getResult(Attributes attributes) {
        if (lastResult == null || !attributes.equals(lastAttributes)) {
            meter.addCost(attributes.getFormatBytes());
            lastResult = function.apply(attributes);
            lastAttributes = attributes;
        }
        return lastResult;
    }
}
