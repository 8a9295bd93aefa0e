package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Meter;
import dev.lattice.ot.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BufferedDocumentTest {
    private static final List<String> TEXTS = List.of("a", "b", "😀", "xy", "é".repeat(70));

    @ParameterizedTest
    @CsvSource({"1, 6", "300, 40"})
    void acceptsAndRejectsExactlyWhatDocumentDoes(int lineCount, int maxTypistCount) {
        int rejectionCount = 0;
        for (int seed = 0; seed < 500; seed++) {
            var random = new SplittableRandom(seed);
            Document expected = Document.fromText("one 😀 two 😀 three\n".repeat(lineCount));
            var actual = new BufferedDocument(expected.createSnapshot());
            int[] carets = random.ints(1 + seed % maxTypistCount, 0, expected.getLength())
                    .toArray();
            for (int step = 0; step < 200; step++) {
                int typist = random.nextInt(carets.length);
                Delta edit = createEdit(random, carets[typist]);

                String violation = findViolation(() -> expected.apply(edit));

                assertThat(findViolation(() -> actual.apply(edit, Meter.UNLIMITED)))
                        .as("seed=%d step=%d", seed, step)
                        .isEqualTo(violation);
                assertThat(actual.getLength()).isEqualTo(expected.getLength());
                int sliceStart = Math.min(Math.max(0, carets[typist] - step % 7), expected.getLength());
                int sliceEnd = Math.min(sliceStart + step % 31, expected.getLength());
                assertThat(actual.getSlice(sliceStart, sliceEnd)).isEqualTo(expected.getSlice(sliceStart, sliceEnd));
                if (violation.isEmpty()) {
                    Arrays.setAll(carets, index -> edit.transformPosition(carets[index], false));
                } else {
                    rejectionCount++;
                    carets[typist] = random.nextInt(expected.getLength() + 1);
                }
            }
            assertThat(actual.createSnapshot().toDelta()).as("seed=%d", seed).isEqualTo(expected.toDelta());
        }
        assertThat(rejectionCount).isBetween(1000, 30_000);
    }

    @Test
    void findsTheNextNewlineInBufferedAndStoredText() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new SplittableRandom(seed);
            var expected = new StringBuilder("x".repeat(random.nextInt(3000)) + "\n" + "y".repeat(3000) + "\n");
            var actual = new BufferedDocument(Document.fromText(expected.toString()));
            int[] carets = random.ints(8, 0, expected.length()).toArray();
            for (int step = 0; step < 100; step++) {
                int caret = carets[random.nextInt(carets.length)];
                String text = random.nextInt(6) == 0 ? "\n" : "z";
                expected.insert(caret, text);
                actual.apply(Delta.insertAt(caret, text), Meter.UNLIMITED);
                Arrays.setAll(carets, index -> carets[index] + (carets[index] >= caret ? 1 : 0));

                for (int start :
                        new int[] {random.nextInt(expected.length()), Math.max(0, caret - 2), caret, caret + 1}) {
                    assertThat(actual.findNewline(start))
                            .as("seed=%d step=%d", seed, step)
                            .isEqualTo(expected.indexOf("\n", start));
                }
            }
        }
    }

    @Test
    void enforcesLengthLimitOnKeystrokes() {
        int remainingLength = 300;
        var document = new BufferedDocument(
                Document.fromText("a".repeat(Schema.MAX_DOCUMENT_LENGTH - remainingLength - 1) + "\n"));
        IntStream.range(0, remainingLength)
                .forEach(index -> document.apply(Delta.insertAt(1000 * (index % 4) + index, "x"), Meter.UNLIMITED));

        assertThatThrownBy(() -> document.apply(Delta.insertAt(0, "x"), Meter.UNLIMITED))
                .hasMessageContaining("documentLength=16000001");
    }

    @Test
    void enforcesFormatLimitOnKeystrokesOfManyTypists() {
        Document expected = Document.fromText("a".repeat(2_000_000) + "\n");
        var actual = new BufferedDocument(expected.createSnapshot());
        String violation = "";
        for (int index = 0; violation.isEmpty(); index += 100) {
            Delta edit = Delta.insertAt(index, "x", Attributes.of("link", "https://a.example/" + "a".repeat(2000)));
            violation = findViolation(() -> expected.apply(edit));
            assertThat(findViolation(() -> actual.apply(edit, Meter.UNLIMITED))).isEqualTo(violation);
        }

        assertThat(violation).contains("formatBytes");
    }

    private static Delta createEdit(RandomGenerator random, int caret) {
        int index = random.nextInt(4) == 0 ? Math.max(0, caret + random.nextInt(-3, 3)) : caret;
        int length = random.nextInt(1, 4);
        Attributes attributes = random.nextInt(15) == 0 ? Attributes.of("bold", true) : Attributes.NONE;
        String text = TEXTS.get(random.nextInt(random.nextInt(20) == 0 ? TEXTS.size() : TEXTS.size() - 1));
        return switch (random.nextInt(30)) {
            case 0 ->
                Delta.builder()
                        .retain(length, Attributes.of("italic", true))
                        .insert(text)
                        .build();
            case 1 -> Delta.builder().retain(index).insert(text).delete(length).build();
            case 2 -> Delta.builder().insert("xy").delete(1).build();
            case 9 ->
                Delta.builder()
                        .retain(index)
                        .retain(length, Attributes.of("italic", true))
                        .build();
            case 3, 4, 5, 6, 7, 8 -> Delta.deleteAt(Math.max(0, index - length), length);
            default -> Delta.insertAt(index, text, attributes);
        };
    }

    private static String findViolation(Runnable edit) {
        try {
            edit.run();
            return "";
        } catch (InvalidDeltaException exception) {
            return exception.toString();
        }
    }
}
