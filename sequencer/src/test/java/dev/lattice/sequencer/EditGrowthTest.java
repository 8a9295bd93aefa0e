package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import dev.lattice.testkit.InputShape;
import dev.lattice.testkit.WorkMeter;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner's work on an edit is in proportion to that edit and its result, and little of it is on the event loop. */
class EditGrowthTest {
    private static final String DOCUMENT_ID = "contract";
    private static final int FIXED_BYTES = 2_000_000;
    private static final int MAX_BYTES_PER_BYTE = 120;

    /** Of an attempt on the event loop that uses all of {@code maxInlineCost}. */
    private static final int FIXED_LOOP_BYTES = 3_000_000;

    /** The log copies the entry. */
    private static final int MAX_LOOP_BYTES_PER_BYTE = 20;

    /** An owner that has loaded one document, at version 2. */
    private static final class Owner {
        final SequencerFixture fixture = new SequencerFixture();
        final FakeGateway gateway = fixture.gateway;
        final WorkMeter meter = new WorkMeter(SequencerFixture.NODE_ID);

        Owner(Delta content) {
            fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
            gateway.call(
                    DOCUMENT_ID,
                    new DocumentRequest.Create(
                            "ann", DeltaCodec.encode(content), DocumentRequest.Create.NO_CREATION_ID));
            Delta keystroke = Delta.insertAt(content.getInsertedLength() - 1, ".");
            assertThat(gateway.call(DOCUMENT_ID, FakeGateway.createEdit("load", 1, 1, keystroke)))
                    .isEqualTo(new Committed(2));
            fixture.runForMillis(10_000);
            fixture.simulation.setWorkMeters(List.of(meter));
        }

        long sendEdit(String user, String clientId, Delta edit) {
            gateway.user = user;
            return gateway.sendRequest(
                    DOCUMENT_ID,
                    new DocumentRequest.SubmitEdit(
                            user,
                            clientId,
                            1,
                            2,
                            DeltaCodec.encode(edit),
                            Originals.NONE,
                            "",
                            0,
                            user.equals(InputShape.AUTHOR)));
        }

        DocumentResponse submitEdit(String user, Delta edit) {
            return gateway.awaitResponse(sendEdit(user, "client", edit));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"editor", InputShape.AUTHOR})
    void marksAllocateInProportionToTheEditAndItsResult(String user) {
        assertLinearGrowth(user, InputShape::createMarkingEdit);
    }

    @Test
    void aSuggestedLineBreakReadsNoParagraph() {
        var owner = new Owner(Delta.insertAt(0, "x".repeat(15_000_000) + "\n"));

        assertThat(owner.submitEdit(
                        InputShape.AUTHOR, InputShape.listShapes().get(0).createLineBreak()))
                .isEqualTo(new Committed(3));

        assertThat(owner.meter.getAllocatedBytes()).isLessThan(FIXED_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1200, 100_000})
    void refusesMarksPastTheLimitAfterWorkInProportionToThatLimit(int runCount) {
        for (String user : List.of(InputShape.AUTHOR, "editor")) {
            var owner = new Owner(createRuns(runCount));

            DocumentResponse response = owner.submitEdit(
                    user, Delta.builder().retain(runCount, createMarks(16)).build());

            assertThat(getErrorCode(response)).isEqualTo(ErrorCode.DOCUMENT_TOO_LARGE);
            assertThat(owner.meter.getAllocatedBytes()).isLessThan(600_000_000);
            assertThat(owner.meter.getLoopAllocatedBytes()).isLessThan(FIXED_LOOP_BYTES);
        }
    }

    @Test
    void checksAndHashesLargeAttributesOfALongRunOnce() {
        int length = 8_000_000;
        var owner = new Owner(Delta.insertAt(0, "x".repeat(length) + "\n"));

        assertThat(owner.submitEdit(
                        InputShape.AUTHOR,
                        Delta.builder().retain(length, createMarks(60)).build()))
                .isEqualTo(new Committed(3));

        assertThat(owner.meter.getAllocatedBytes()).isLessThan(40L * length);
    }

    @Test
    void savesAKeystrokeBeforeTheRestOfAnotherUsersCostlyEdits() {
        var owner = new Owner(createRuns(20_000));
        owner.fixture.disk.setMaxDelay(Duration.ofMillis(20));
        List<Long> requestIds = IntStream.range(0, 16)
                .mapToObj(index -> owner.sendEdit(
                        "heavy",
                        "client-" + index,
                        Delta.builder()
                                .retain(20_000, Attributes.of("bookmark:" + index, true))
                                .build()))
                .toList();
        owner.gateway.awaitResponse(requestIds.get(0));
        owner.fixture.runForMillis(50);

        DocumentResponse response = owner.submitEdit("typist", Delta.insertAt(20_000, "x"));

        assertThat(((Committed) response).seq()).isLessThan(12);
    }

    @Test
    void doesNotPrepareACostlyEditWhoseSenderHasLeft() {
        var owner = new Owner(createRuns(20_000));
        // The owner reads the client's row for this one.
        owner.submitEdit("heavy", Delta.insertAt(0, "x"));
        owner.fixture.disk.setStalled(true);
        long requestId = owner.gateway.sendRequest(
                DOCUMENT_ID,
                new DocumentRequest.SubmitEdit(
                        "heavy",
                        "client",
                        2,
                        3,
                        DeltaCodec.encode(Delta.builder()
                                .retain(20_000, Attributes.of("italic", true))
                                .build())));
        owner.fixture.runForMillis(100);

        owner.gateway.cancelRequest(requestId);
        owner.fixture.runForMillis(100);
        owner.fixture.disk.setStalled(false);

        assertThat(owner.submitEdit("typist", Delta.insertAt(0, "y"))).isEqualTo(new Committed(4));
    }

    private static void assertLinearGrowth(String user, Function<InputShape, Delta> createEdit) {
        // The first edit loads classes.
        checkEdit(user, InputShape.listShapes().get(0), createEdit, new SoftAssertions());
        SoftAssertions.assertSoftly(
                softly -> InputShape.listShapes().forEach(shape -> checkEdit(user, shape, createEdit, softly)));
    }

    private static void checkEdit(
            String user, InputShape shape, Function<InputShape, Delta> createEdit, SoftAssertions softly) {
        Delta content = shape.createContent();
        Delta edit = createEdit.apply(shape);
        var owner = new Owner(content);

        assertThat(owner.submitEdit(user, edit)).as("%s", shape).isEqualTo(new Committed(3));

        long editBytes = DeltaCodec.encode(edit).length;
        long jobBytes = editBytes + DeltaCodec.encode(content.compose(edit)).length;
        softly.assertThat(owner.meter.getAllocatedBytes())
                .as("allocatedBytes of %s with jobBytes=%d", shape, jobBytes)
                .isLessThan(FIXED_BYTES + MAX_BYTES_PER_BYTE * jobBytes);
        softly.assertThat(owner.meter.getLoopAllocatedBytes())
                .as("loopAllocatedBytes of %s with editBytes=%d", shape, editBytes)
                .isLessThan(FIXED_LOOP_BYTES + MAX_LOOP_BYTES_PER_BYTE * editBytes);
    }

    private static Delta createRuns(int runCount) {
        DeltaBuilder content = Delta.builder();
        for (int index = 0; index < runCount; index++) {
            content.insert("x", Attributes.NONE.withValue("bold", index % 2 == 0 ? true : null));
        }
        return content.insert("\n").build();
    }

    private static Attributes createMarks(int markCount) {
        Attributes marks = Attributes.NONE;
        for (int markIndex = 0; markIndex < markCount; markIndex++) {
            String prefix = "\tbookmark:" + markIndex + "-";
            marks = marks.with(
                    "format:m" + markIndex,
                    IntStream.range(0, 64)
                            .mapToObj(index -> prefix + index + "\t\ttrue")
                            .collect(Collectors.joining("", InputShape.AUTHOR, "")));
        }
        return marks;
    }
}
