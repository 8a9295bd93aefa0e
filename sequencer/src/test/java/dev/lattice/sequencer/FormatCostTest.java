package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.store.DocumentReader;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An edit of a few bytes can rewrite every run of a document, so its size does not bound the cost of a replay. */
class FormatCostTest {
    private static final String DOCUMENT_ID = "contract";
    private static final int LENGTH = 2000;
    private static final int FORMAT_COUNT = 50;

    @ParameterizedTest
    @CsvSource({"true, true", "false, false"})
    void writesASnapshotAfterFormatsOfManyRuns(boolean hasRuns, boolean expectsSnapshot) {
        var fixture = new SequencerFixture();
        fixture.gateway.createDocument(DOCUMENT_ID, "\n");
        fixture.gateway.subscribe(DOCUMENT_ID);
        var text = Delta.builder();
        for (int index = 0; index < LENGTH; index++) {
            text.insert("x", hasRuns && index % 2 == 0 ? Attributes.of("bold", true) : Attributes.NONE);
        }
        fixture.gateway.submitEdit("a", 1, 1, text.build());
        fixture.runForMillis(20_000);
        for (int index = 0; index < FORMAT_COUNT; index++) {
            fixture.runForMillis(100);
            Attributes italic = Attributes.of("italic", index % 2 == 0 ? true : null);
            fixture.gateway.submitEdit(
                    "a",
                    index + 2,
                    index + 2,
                    Delta.builder().retain(LENGTH, italic).build());
        }
        fixture.runForMillis(20_000);

        var reader = new DocumentReader(fixture.disk.getStore(), 0, DOCUMENT_ID, List.of());
        long headSeq = reader.readHead().seq();
        assertThat(headSeq).isEqualTo(FORMAT_COUNT + 2);
        assertThat(reader.readNearestVersion(headSeq, null).seq() > 2).isEqualTo(expectsSnapshot);
    }
}
