package dev.lattice.ot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.ot.InvalidDeltaException.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 300, 4000})
    void ropeMatchesComposedDeltaAndStaysBalanced(int maxSpan) {
        var random = new RandomDeltas(maxSpan);
        Document document = random.createDocument(20_000);
        Delta expected = document.toDelta();
        for (int step = 0; step < 300; step++) {
            Delta edit = random.createEdit(document, maxSpan);
            document.apply(edit);
            expected = expected.compose(edit);

            assertThat(document.toDelta()).as("step=%d", step).isEqualTo(expected);
            assertThat(document.getChecksum()).isEqualTo(computeChecksum(expected));
            assertThat(document.getFormatBytes()).isEqualTo(expected.getFormatBytes());
            assertBalanced(document);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 2000, 20_000})
    void appliesManyNearbyChangesAsItDoesEachAlone(int maxLength) {
        for (int seed = 0; seed < 20; seed++) {
            var random = new RandomDeltas(seed);
            Document expected = random.createDocument(maxLength);
            var packed = new DocumentBuilder();
            expected.visitUtf8Runs(packed);
            Document actual = seed % 2 == 0 ? packed.build() : expected.createSnapshot();
            Delta edit = Delta.EMPTY;
            for (int step = 0; step < 300; step++) {
                Delta change = random.createEdit(expected, step % 100 == 0 ? 600 : 4);
                expected.apply(change);
                edit = edit.compose(change);
            }

            actual.applyAccepted(edit);

            assertThat(actual.toDelta()).as("seed=%d", seed).isEqualTo(expected.toDelta());
            assertThat(actual.getChecksum()).isEqualTo(expected.getChecksum());
            assertThat(actual.getFormatBytes()).isEqualTo(expected.getFormatBytes());
            assertBalanced(actual);
        }
    }

    @Test
    void chargesNearbyChangesForTheirOwnRunsAndNotForTheirLeaves() {
        int changeCount = 20_000;
        Document document = Document.fromText("ab".repeat(changeCount) + "\n");
        for (String key : List.of("bold", "italic")) {
            DeltaBuilder edit = Delta.builder();
            for (int index = 0; index < changeCount; index++) {
                edit.retain(1).retain(1, Attributes.of(key, true));
            }
            long[] cost = {0};

            document.apply(edit.build(), addedCost -> cost[0] += addedCost);

            assertThat(cost[0]).isLessThan(30L * changeCount);
        }
    }

    @Test
    void findsTheNextNewlineInPackedAndEditedLeaves() {
        String text = "é😀x".repeat(3000) + "\n\n" + "y".repeat(9000) + "\n" + "z".repeat(10) + "\n";
        var packed = new DocumentBuilder();
        Document.fromText(text).visitUtf8Runs(packed);

        for (Document document : List.of(Document.fromText(text), packed.build())) {
            for (int index = 0; index < text.length(); index++) {
                assertThat(document.findNewline(index)).isEqualTo(text.indexOf('\n', index));
            }
        }
    }

    @Test
    void staysBalancedWhenTypingAtOneIndexAndAfterScatteredDeletes() {
        Document document = Document.fromText("\n");
        for (int index = 0; index < 300_000; index++) {
            document.apply(Delta.insertAt(index, "x"));
        }
        assertBalanced(document);

        for (int index = 0; index < 999; index++) {
            document.apply(Delta.deleteAt(index, 299));
        }
        assertBalanced(document);
    }

    @Test
    void snapshotIsIndependent() {
        Document document = Document.fromText("ab\n");
        Document snapshot = document.createSnapshot();

        document.apply(Delta.deleteAt(0, 1));
        snapshot.apply(Delta.insertAt(0, "X"));

        assertThat(document.getText()).isEqualTo("b\n");
        assertThat(snapshot.getText()).isEqualTo("Xab\n");
    }

    @Test
    void storesTextWithoutNormalization() {
        String text = "e\u0301\u00e9\ufeff\u2028\t\u00a0";
        Document document = Document.fromText("\n");

        document.apply(Delta.insertAt(0, text));

        assertThat(document.getText()).isEqualTo(text + "\n");
    }

    @Test
    void allowsFormattingFinalNewlineAndRemovingAnyKeyAnywhere() {
        Document document = Document.fromText("a\n");

        document.apply(Delta.builder()
                .retain(1)
                .retain(1, Attributes.of("block", "h1"))
                .build());
        document.apply(Delta.builder()
                .retain(2, Attributes.of("bold", null).with("align", null))
                .build());

        assertThat(document.toDelta()).hasToString("[i\"a\", i\"\n\"{block=h1}]");
    }

    @Test
    void changesNothingWhenOnlyLastComponentIsInvalid() {
        Delta edit = Delta.builder()
                .insert("X")
                .retain(3, Attributes.of("bold", true))
                .build();

        assertRejected(Document.fromText("ab\n"), edit, Reason.SCHEMA_VIOLATION);
    }

    @Test
    void rejectsLoneSurrogateFromBuilder() {
        assertRejected(Document.fromText("\n"), Delta.insertAt(0, "\ud83d"), Reason.INVALID_DELTA);
    }

    @Test
    void rejectsContentThatIsNotDocument() {
        assertThatThrownBy(() -> Document.fromText("")).hasMessageContaining("must end in a newline");
        assertThatThrownBy(() -> Document.fromText("a")).hasMessageContaining("must end in a newline");
        assertThatThrownBy(() -> Document.fromContent(Delta.insertAt(1, "\n"))).hasMessageContaining("only inserts");
        assertThatThrownBy(() -> Document.fromText("\n".repeat(Schema.MAX_DOCUMENT_LENGTH + 1)))
                .hasMessageContaining("documentLength=16000001");
    }

    @Test
    void enforcesLengthLimitsExactly() {
        String largestInsert = "x".repeat(Schema.MAX_EDIT_INSERTED_LENGTH);
        Document document =
                Document.fromText("\n".repeat(Schema.MAX_DOCUMENT_LENGTH - Schema.MAX_EDIT_INSERTED_LENGTH));

        assertRejected(document, Delta.insertAt(0, largestInsert + "x"), Reason.EDIT_TOO_LARGE);
        document.apply(Delta.insertAt(7, largestInsert));
        assertRejected(document, Delta.insertAt(0, "x"), Reason.DOCUMENT_TOO_LARGE);

        document.applyAccepted(Delta.insertAt(0, "xy"));
        document.apply(Delta.deleteAt(0, 1));
        assertThat(document.getLength()).isEqualTo(Schema.MAX_DOCUMENT_LENGTH + 1);
    }

    /** One small edit would otherwise repeat a long link in every run of the stored snapshot. */
    @Test
    void rejectsEditThatMultipliesFormatBytes() {
        Document document = Document.fromText("x".repeat(10_000) + "\n");
        document.apply(createAlternatingFormat(5000));
        Attributes link = Attributes.of("link", "https://example.com/" + "x".repeat(2000));

        assertRejected(document, Delta.builder().retain(10_000, link).build(), Reason.DOCUMENT_TOO_LARGE);
    }

    @Test
    void rejectsEditWithTooManyComponents() {
        Document document = Document.fromText("x".repeat(300_000) + "\n");

        assertRejected(
                document, createAlternatingFormat(Schema.MAX_EDIT_COMPONENT_COUNT / 2 + 1), Reason.EDIT_TOO_LARGE);
    }

    private static Delta createAlternatingFormat(int pairCount) {
        DeltaBuilder edit = Delta.builder();
        for (int index = 0; index < pairCount; index++) {
            edit.retain(1).retain(1, Attributes.of("bold", true));
        }
        return edit.build();
    }

    private static void assertRejected(Document document, Delta edit, Reason expectedReason) {
        int checksum = document.getChecksum();

        assertThatThrownBy(() -> document.apply(edit))
                .isInstanceOfSatisfying(
                        InvalidDeltaException.class,
                        exception -> assertThat(exception.getReason()).isEqualTo(expectedReason));
        assertThat(document.getChecksum()).isEqualTo(checksum);
    }

    /** An AVL tree of height h has at least 1.618^h leaves. */
    private static void assertBalanced(Document document) {
        int maxLeafCount = Math.max(1, document.getLength() / RopeLeaf.MIN_LENGTH);
        assertThat(Math.pow(1.618, document.getHeight())).isLessThanOrEqualTo(maxLeafCount);
    }

    private static int computeChecksum(Delta content) {
        int checksum = 0;
        for (Component insert : content.getComponents()) {
            for (int index = 0; index < insert.length(); index++) {
                checksum = checksum * 0x01000193
                        + insert.text().charAt(index)
                        + insert.attributes().getChecksum();
            }
        }
        return checksum;
    }
}
