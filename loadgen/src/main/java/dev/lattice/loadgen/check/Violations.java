package dev.lattice.loadgen.check;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the failures of each check and keeps the first messages. Thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLES = 5;

    /** The failures of one check. */
    public record Failures(long count, List<String> examples) {
        private Failures combine(Failures other) {
            return new Failures(
                    count + other.count,
                    Stream.concat(examples.stream(), other.examples.stream())
                            .limit(MAX_EXAMPLES)
                            .toList());
        }
    }

    private final Map<Check, Failures> failures = new EnumMap<>(Check.class);

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Violations fromFailures(Map<Check, Failures> failures) {
        var violations = new Violations();
        violations.failures.putAll(failures);
        return violations;
    }

    public synchronized void add(Check check, String message) {
        failures.merge(check, new Failures(1, List.of(message)), Failures::combine);
    }

    public synchronized void addAll(Violations other) {
        other.getFailures().forEach((check, added) -> failures.merge(check, added, Failures::combine));
    }

    @JsonValue
    public synchronized Map<Check, Failures> getFailures() {
        return new EnumMap<>(failures);
    }
}
