package dev.lattice.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoredReplacementTest {
    @ParameterizedTest
    @CsvSource({
        "The buyer pays., No fee is due.",
        "The Seller shall not compete with the Buyer for 2 years., The Agent shall not disclose the agreed price."
    })
    void retainsNothingThatReplacementSharesByChance(String original, String replacement) {
        var history = new StoredHistory(
                new SimulatedDisk(new Simulation(1)).getStore(), Delta.insertAt(0, "Fees\n" + original + "\nTerm\n"));
        history.addEdit(
                "bob",
                1,
                Delta.builder()
                        .retain(5)
                        .insert(replacement)
                        .delete(original.length())
                        .build());

        assertThat(RestoringEdit.createEdit(StoredHistory.compareVersions(history.createReader(), 1, 2)))
                .isEqualTo(Delta.builder()
                        .retain(5)
                        .insert(original)
                        .delete(replacement.length())
                        .build());
    }
}
