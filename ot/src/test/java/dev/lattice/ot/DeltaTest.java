package dev.lattice.ot;

import static dev.lattice.ot.Delta.deleteAt;
import static dev.lattice.ot.Delta.insertAt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class DeltaTest {
    private static final Attributes BOLD = Attributes.of("bold", true);
    private static final Attributes NOT_BOLD = Attributes.of("bold", null);

    @Test
    void builderProducesCanonicalForm() {
        Delta delta = Delta.builder()
                .retain(0)
                .retain(1)
                .retain(1)
                .delete(1)
                .insert("a")
                .delete(2)
                .insert("b")
                .insert("")
                .retain(4)
                .build();

        assertThat(delta).hasToString("[r2, i\"ab\", d3]");
    }

    @Test
    void builderRejectsNegativeAndOverflowingLengths() {
        assertThatThrownBy(() -> Delta.builder().retain(-1)).hasMessageContaining("length=-1");
        assertThatThrownBy(() -> Delta.builder().delete(Delta.MAX_LENGTH).delete(Delta.MAX_LENGTH))
                .hasMessageContaining("length=2000000000");
    }

    @Test
    void earlierInsertComesFirstSoConcurrentReplacementsConcatenate() {
        Delta first = Delta.builder().retain(4).insert("200").delete(3).build();
        Delta second = Delta.builder().retain(4).insert("300").delete(3).build();

        assertThat(mergeEdits("pay 100\n", second, first).getText()).isEqualTo("pay 200300\n");
    }

    @Test
    void earlierValueWinsForOneKeyEvenIfNullAndOtherKeysMerge() {
        Delta first = Delta.builder().retain(1, NOT_BOLD).build();
        Delta second = Delta.builder().retain(1, BOLD.with("italic", true)).build();

        assertThat(mergeEdits("a\n", second, first).toDelta()).hasToString("[i\"a\"{italic=true}, i\"\n\"]");
    }

    @Test
    void concurrentBlockFormatsLeaveOneValue() {
        Delta heading = Delta.builder().retain(1, Attributes.of("block", "h1")).build();
        Delta bullet =
                Delta.builder().retain(1, Attributes.of("block", "bullet")).build();

        assertThat(mergeEdits("\n", bullet, heading).toDelta()).hasToString("[i\"\n\"{block=h1}]");
    }

    @Test
    void nullSurvivesCompositionOntoRetainAndRemovesKeyFromInsert() {
        Delta removal = Delta.builder().retain(1, NOT_BOLD).build();

        assertThat(Delta.builder().retain(1, BOLD).build().compose(removal)).isEqualTo(removal);
        assertThat(insertAt(0, "a", BOLD).compose(removal)).isEqualTo(insertAt(0, "a"));
    }

    @Test
    void positionStaysBeforeInsertOnlyWithPriority() {
        assertThat(insertAt(2, "xy").transformPosition(2, true)).isEqualTo(2);
        assertThat(insertAt(2, "xy").transformPosition(2, false)).isEqualTo(4);
    }

    @Test
    void transformingThroughComposedRunDiffersFromEntryByEntry() {
        Delta first = insertAt(1, "X");
        Delta second = deleteAt(0, 1);

        assertThat(mergeEdits("a\n", insertAt(0, "C"), first, second).getText()).isEqualTo("CX\n");
        assertThat(mergeEdits("a\n", insertAt(0, "C"), first.compose(second)).getText())
                .isEqualTo("XC\n");
    }

    @Test
    void composingSentEditsChangesTheResult() {
        Delta entry = insertAt(1, "C");
        Document document = Document.fromText("aC\n");
        var log = new TransformBuffer();
        log.add(2, entry);
        var edits = List.of(new PendingEdit(3, deleteAt(0, 1), false), new PendingEdit(4, insertAt(0, "Y"), false));

        log.transformEdits(edits, 1, 2).forEach(edit -> document.apply(edit.delta()));

        assertThat(document.getText()).isEqualTo("CY\n");
        assertThat(mergeEdits("a\n", deleteAt(0, 1).compose(insertAt(0, "Y")), entry)
                        .getText())
                .isEqualTo("YC\n");
    }

    @Test
    void strictFactoryRejectsWhatTheBuilderNormalizes() {
        List<Component> components = List.of(Component.delete(1), Component.insert("X", Attributes.NONE));
        Delta normalized = Delta.builder().delete(1).insert("X").build();

        assertThatThrownBy(() -> Delta.fromCanonical(components)).hasMessageContaining("not canonical");
        assertThat(mergeEdits("a\n", insertAt(0, "C"), normalized).getText()).isEqualTo("XC\n");
    }

    @Test
    void insertSurvivesConcurrentDeleteAroundIt() {
        assertThat(mergeEdits("A. is liable. B\n", insertAt(6, "not "), deleteAt(3, 11))
                        .getText())
                .isEqualTo("A. not B\n");
    }

    @Test
    void insertIsNotFormattedByConcurrentFormatAroundIt() {
        Delta format = Delta.builder().retain(2, BOLD).build();

        assertThat(mergeEdits("ab\n", insertAt(1, "X"), format).toDelta())
                .hasToString("[i\"a\"{bold=true}, i\"X\", i\"b\"{bold=true}, i\"\n\"]");
    }

    /** Applies {@code entries}, then {@code edit}, which is concurrent with all of them. */
    private static Document mergeEdits(String text, Delta edit, Delta... entries) {
        Document document = Document.fromText(text);
        Delta transformed = edit;
        for (Delta entry : entries) {
            document.apply(entry);
            transformed = entry.transform(transformed, true);
        }
        document.apply(transformed);
        return document;
    }
}
