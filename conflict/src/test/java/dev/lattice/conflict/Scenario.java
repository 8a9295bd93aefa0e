package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.junit.jupiter.api.DynamicTest;

/** Steps that start from {@code text}, and run once for each order in which the users save. */
record Scenario(String name, String text, Consumer<Script> steps) {
    static final String CLAUSE = "Buyer shall not pay 250 USD\n";
    static final String CONTRACT = "One\n" + CLAUSE + "Two\nEnd\n";

    /** {@code expected} has the form of {@link Script#formatResult}. */
    DynamicTest expect(String expected) {
        return expect(expected, expected);
    }

    DynamicTest expect(String expected, String expectedIfReversed) {
        return DynamicTest.dynamicTest(name, () -> {
            assertThat(runSteps(false)).as(name).isEqualTo(expected);
            assertThat(runSteps(true)).as("%s, saved in reverse order", name).isEqualTo(expectedIfReversed);
        });
    }

    private String runSteps(boolean isReversed) {
        var script = new Script(text, isReversed);
        steps.accept(script);
        SimulatedOwner owner = script.save().owner;
        assertThat(owner.oracle.listMisses(owner.getHead(), owner.detector.listConflicts()))
                .as(name)
                .isEmpty();
        return script.formatResult();
    }
}
