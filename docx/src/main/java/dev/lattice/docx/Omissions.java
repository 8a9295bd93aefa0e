package dev.lattice.docx;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/** Counts the omissions of one import. */
public final class Omissions {
    private final Map<Omission, Integer> counts = new EnumMap<>(Omission.class);

    public void addOmission(Omission omission) {
        addOmissions(omission, 1);
    }

    public void addOmissions(Omission omission, int count) {
        if (count > 0) {
            counts.merge(omission, count, Integer::sum);
        }
    }

    public Map<Omission, Integer> getCounts() {
        return Collections.unmodifiableMap(counts);
    }
}
