package dev.lattice.ot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class DeltaPropertiesTest {
    private static final int CASE_COUNT = 20_000;

    @Test
    void concurrentValidEditsConvergeToValidDocument() {
        checkCases((random, document) -> {
            Delta first = random.createEdit(document, 4);
            Delta second = random.createEdit(document, 4);

            Delta firstOrder =
                    applyEdits(document, first, first.transform(second, true)).toDelta();
            Delta secondOrder =
                    applyEdits(document, second, second.transform(first, false)).toDelta();

            assertThat(firstOrder).isEqualTo(secondOrder);
            Schema.validateContent(firstOrder);
        });
    }

    @Test
    void continuationConvergesWithLoggedEntry() {
        checkCases((random, document) -> {
            Delta entry = random.createEdit(document, 4);
            Delta edit = random.createEdit(document, 4);

            assertThat(applyEdits(document, entry, entry.transformSubmitted(edit, true))
                            .toDelta())
                    .isEqualTo(applyEdits(document, edit, edit.transformLogged(entry, true))
                            .toDelta());
        });
    }

    @Test
    void compositionEqualsItsPartsAndIsCanonical() {
        checkCases((random, document) -> {
            Delta first = random.createEdit(document, 4);
            Delta second = random.createEdit(applyEdits(document, first), 4);

            Delta composed = first.compose(second);

            assertThat(applyEdits(document, composed).toDelta())
                    .isEqualTo(applyEdits(document, first, second).toDelta());
            assertThat(Delta.fromCanonical(composed.getComponents())).isEqualTo(composed);
        });
    }

    @Test
    void inverseRestoresDocument() {
        checkCases((random, document) -> {
            Delta edit = random.createEdit(document, 4);

            assertThat(applyEdits(document, edit, document.invert(edit)).toDelta())
                    .isEqualTo(document.toDelta());
        });
    }

    @Test
    void simpleTransformEqualsGeneralTransformForAllSmallShapes() {
        var deltas = new ArrayList<Delta>();
        for (int index = 0; index <= 6; index++) {
            for (int length = 0; length <= 4; length++) {
                deltas.add(Delta.insertAt(index, "x".repeat(length), Attributes.of("bold", true)));
                deltas.add(Delta.deleteAt(index, length));
            }
        }
        for (Delta applied : deltas) {
            for (Delta other : deltas) {
                for (boolean priority : List.of(true, false)) {
                    assertThat(applied.transform(other, priority))
                            .as("applied=%s other=%s priority=%s", applied, other, priority)
                            .isEqualTo(ComponentOperations.transform(applied, other, priority, priority));
                }
            }
        }
    }

    /** The second edit follows the first, as in a bridge, so it sees whether the entries were updated correctly. */
    @Test
    void transformBufferEqualsTransformingEntryByEntry() {
        checkCases((random, document) -> {
            var buffer = new TransformBuffer();
            var entries = new ArrayList<Delta>();
            Document stored = document.createSnapshot();
            buffer.add(1, Delta.insertAt(0, "before the base"));
            for (int count = random.nextInt(8); count > 0; count--) {
                Delta entry = random.createEdit(stored, 2);
                stored.apply(entry);
                entries.add(entry);
                buffer.add(2L * entries.size(), entry);
            }
            for (int editIndex = 0; editIndex < 3; editIndex++) {
                Delta edit = random.createEdit(document, 3);
                document.apply(edit);
                boolean continuation = (editIndex + entries.size()) % 2 == 0;
                Delta expected = edit;
                for (int index = 0; index < entries.size(); index++) {
                    Delta entry = entries.get(index);
                    entries.set(index, ComponentOperations.transform(expected, entry, continuation, false));
                    expected = ComponentOperations.transform(entry, expected, !continuation, true);
                }
                assertThat(buffer.transformAfter(1, edit, continuation)).isEqualTo(expected);
                assertThat(buffer.transformBothAfter(1, edit, continuation)).isEqualTo(expected);
            }
        });
    }

    private static void checkCases(BiConsumer<RandomDeltas, Document> check) {
        for (int seed = 0; seed < CASE_COUNT; seed++) {
            var random = new RandomDeltas(seed);
            try {
                check.accept(random, random.createDocument(12));
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("Failed for seed=" + seed, failure);
            }
        }
    }

    private static Document applyEdits(Document document, Delta... edits) {
        Document result = document.createSnapshot();
        for (Delta edit : edits) {
            result.apply(edit);
        }
        return result;
    }
}
