package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An edit with the most components that the schema permits, behind other users' edits. */
class LargeEditTest {
    private static final String DOCUMENT_ID = "contract";
    private static final int LENGTH = 200_000;
    private static final Attributes BOLD = Attributes.of("bold", true);
    private static final Attributes ITALIC = Attributes.of("italic", true);

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private final Delta largeEdit = createAlternatingEdit(Attributes.NONE);

    @BeforeEach
    void createDocument() {
        gateway.createDocument(DOCUMENT_ID, "ab".repeat(LENGTH / 2) + "\n");
        gateway.subscribe(DOCUMENT_ID);
    }

    @Test
    void commitsBehindThousandsOfKeystrokes() {
        commitOtherEdits(3_000, seq -> Delta.insertAt(seq * 7_919 % LENGTH, "x"));

        assertCommitsWithoutResend(3_002);
    }

    @Test
    void commitsBehindThousandsOfFormattingEdits() {
        commitOtherEdits(3_000, LargeEditTest::createWordFormatting);

        assertCommitsWithoutResend(3_002);
    }

    @Test
    void commitsThroughRequestBehindThousandsOfStoredFormattingEdits() {
        commitOtherEdits(3_000, LargeEditTest::createWordFormatting);
        fixture.log.failOver(0);

        assertThat(gateway.call(DOCUMENT_ID, createEdit("formatter", 1, 1, largeEdit)))
                .isEqualTo(new Committed(3_002));
    }

    @Test
    void commitsBehindHundredsOfEditsThatSpanTheDocument() {
        Delta wideEdit = Delta.builder()
                .retain(1, ITALIC)
                .retain(LENGTH - 2)
                .retain(1, ITALIC)
                .build();
        commitOtherEdits(600, seq -> wideEdit);

        assertCommitsWithoutResend(602);
    }

    @Test
    void isRejectedWithErrorIfTransformationSplitsItPastTheLimit() {
        commitOtherEdits(1, seq -> Delta.insertAt(1, "x"));

        assertThat(getErrorCode(
                        gateway.call(DOCUMENT_ID, createEdit("formatter", 1, 1, createAlternatingEdit(ITALIC)))))
                .isEqualTo(ErrorCode.EDIT_TOO_LARGE);
        assertThat(gateway.readContent(DOCUMENT_ID, 0).seq()).isEqualTo(2);
    }

    private void commitOtherEdits(int editCount, IntFunction<Delta> createBySeq) {
        for (int seq = 1; seq <= editCount; seq++) {
            assertThat(gateway.call(DOCUMENT_ID, createEdit("typist", seq, seq, createBySeq.apply(seq))))
                    .isEqualTo(new Committed(seq + 1));
        }
    }

    private void assertCommitsWithoutResend(long expectedSeq) {
        gateway.submitEdit("formatter", 1, 1, largeEdit);
        fixture.runForMillis(1000);

        assertThat(gateway.listMessages(OwnerMessage.Resend.class)).isEmpty();
        assertThat(gateway.readContent(DOCUMENT_ID, 0).seq()).isEqualTo(expectedSeq);
    }

    private static Delta createWordFormatting(int seq) {
        return Delta.builder()
                .retain(seq * 7_919 % (LENGTH - 20))
                .retain(20, ITALIC)
                .build();
    }

    /** Makes every second character bold, and gives the others {@code attributes}. */
    private static Delta createAlternatingEdit(Attributes attributes) {
        DeltaBuilder builder = Delta.builder();
        IntStream.range(0, LENGTH / 2)
                .forEach(index -> builder.retain(1, attributes).retain(1, BOLD));
        return builder.build();
    }
}
