package dev.lattice.runtime;

import dev.lattice.protocol.Feature;
import dev.lattice.protocol.FeatureLevel;
import java.util.ArrayList;
import java.util.List;

/** The highest {@link FeatureLevel} that one event loop knows its cluster to have. It never falls. Not thread-safe. */
public final class ClusterLevel {
    private final List<Runnable> listeners = new ArrayList<>();
    private int level = FeatureLevel.LOWEST;

    public int getLevel() {
        return level;
    }

    /** Returns whether every node of the cluster understands {@code feature}. */
    public boolean isEnabled(Feature feature) {
        return feature.isEnabledAt(level);
    }

    /** Adopts {@code newLevel} if it is higher, and then calls the listeners. */
    public void raiseTo(int newLevel) {
        if (newLevel > level) {
            level = newLevel;
            listeners.forEach(Runnable::run);
        }
    }

    public void addListener(Runnable onRaised) {
        listeners.add(onRaised);
    }
}
