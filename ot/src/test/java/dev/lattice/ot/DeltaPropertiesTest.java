package dev.lattice.ot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** In a long document most hunks only move, and in a short one most touch. */
    @ParameterizedTest
    @ValueSource(ints = {12, 150})
    void transformBufferEqualsTransformingEntryByEntry(int maxLength) {
        checkCases((random, unused) -> {
            Document document = random.createDocument(maxLength);
            Document stored = document.createSnapshot();
            var edits = new ArrayList<PendingEdit>();
            long ownSeq = 1;
            for (int count = 1 + random.nextInt(4); count > 0; count--) {
                Delta edit = random.createEdit(document, 3);
                document.apply(edit);
                ownSeq += 1 + random.nextInt(6);
                edits.add(new PendingEdit(ownSeq, edit, random.nextInt(2) == 0));
            }
            var buffer = new TransformBuffer();
            buffer.add(1, Delta.insertAt(0, "before the base"));
            var expected = new ArrayList<>(edits);
            for (long seq = 2; seq <= ownSeq; seq++) {
                boolean isOwn = expected.get(0).seq() == seq;
                Delta entry = isOwn ? expected.remove(0).delta() : random.createEdit(stored, 2);
                stored.apply(entry);
                buffer.add(seq, entry);
                for (int index = 0; !isOwn && index < expected.size(); index++) {
                    PendingEdit edit = expected.get(index);
                    expected.set(
                            index,
                            edit.withDelta(
                                    ComponentOperations.transform(entry, edit.delta(), !edit.continuation(), true)));
                    entry = ComponentOperations.transform(edit.delta(), entry, edit.continuation(), false);
                }
                assertThat(buffer.transformEdits(edits, 1, seq)).isEqualTo(expected);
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
