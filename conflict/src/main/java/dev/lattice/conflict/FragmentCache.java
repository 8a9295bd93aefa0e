package dev.lattice.conflict;

import dev.lattice.conflict.Fragments.Fragment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The fragments that the latest colliding hunks created on their screens. Each key of a typist is a rival of the next dozens of
 * keys of an agent at the same index, and its fragments are the same for all of them.
 */
final class FragmentCache {
    private static final int MAX_SIZE = 64;

    /** Hunks and ropes are compared by identity. */
    record Key(Hunk hunk, IdRope before, IdRope after, boolean hidesUnseenKeys) {}

    private final Map<Key, List<Fragment>> fragments = new LinkedHashMap<>(0, 0.75f, true);

    List<Fragment> getFragments(Key key, Supplier<List<Fragment>> listFragments) {
        List<Fragment> cached = fragments.computeIfAbsent(key, unused -> listFragments.get());
        if (fragments.size() > MAX_SIZE) {
            fragments.remove(fragments.keySet().iterator().next());
        }
        return cached;
    }

    /** Must follow any change to whether an earlier edit is typing. */
    void clear() {
        fragments.clear();
    }
}
