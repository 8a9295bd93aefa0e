package dev.lattice.gateway;

import static dev.lattice.gateway.HttpFixture.createEditBody;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.testkit.InputShape;
import java.util.function.Function;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A request allocates in proportion to its input and its result, and on the event loop only to pass them on. */
class RequestGrowthTest {
    private static final int FIXED_BYTES = 2_000_000;
    private static final int MAX_BYTES_PER_BYTE = 120;

    /** An empty line has one byte, and takes as much work as a short one. */
    private static final int BYTES_PER_LINE = 64;

    private static final int FIXED_LOOP_BYTES = 200_000;
    private static final int MAX_LOOP_BYTES_PER_BYTE = 10;
    private static final String ALL = "{\"seq\":1,\"all\":true}";

    enum Request {
        READ(""),
        LIST("/suggestions"),
        TEXT_EXPORT("/export?format=text"),
        HTML_EXPORT("/export?format=html"),
        JSON_EXPORT("/export?format=json"),
        ACCEPTED_EXPORT("/export?suggestions=accepted"),
        REJECTED_EXPORT("/export?suggestions=rejected"),
        ACCEPT("/suggestions/accept", shape -> ALL),
        REJECT("/suggestions/reject", shape -> ALL),
        EDIT("/edits", shape -> createEditBody(1, "", shape.createMarkingEdit())),
        SUGGESTED_FORMAT("/edits", shape -> createEditBody(1, "\"suggest\":true,", shape.createFormattingEdit())),
        SUGGESTED_LINE_BREAK("/edits", shape -> createEditBody(1, "\"suggest\":true,", shape.createLineBreak())),
        SUGGESTED_DELETION(
                "/edits",
                shape -> createEditBody(
                        1,
                        "\"suggest\":true,",
                        Delta.deleteAt(0, shape.createContent().getInsertedLength() - 1)));

        private final String target;

        @SuppressWarnings("ImmutableEnumChecker")
        private final Function<InputShape, String> createBody;

        Request(String target) {
            this(target, shape -> "");
        }

        Request(String target, Function<InputShape, String> createBody) {
            this.target = target;
            this.createBody = createBody;
        }
    }

    @ParameterizedTest
    @EnumSource
    void allocatesInProportionToTheInputAndTheResult(Request request) {
        // The first request loads classes.
        sendRequest(request, InputShape.listShapes().get(0), new SoftAssertions());
        SoftAssertions.assertSoftly(
                softly -> InputShape.listShapes().forEach(shape -> sendRequest(request, shape, softly)));
    }

    private static void sendRequest(Request request, InputShape shape, SoftAssertions softly) {
        Delta content = shape.createContent();
        var fixture = new HttpFixture(content);
        String body = request.createBody.apply(shape);

        ApiResponse response =
                fixture.sendRequest(InputShape.AUTHOR, body.isEmpty() ? "GET" : "POST", request.target, body);

        assertThat(response.status())
                .as("%s: %s", shape, HttpFixture.readText(response))
                .isEqualTo(200);
        long transferredBytes = DeltaCodec.encode(content).length;
        for (byte[] entry : fixture.gateway.store.getEntries(GatewayFixture.DOCUMENT, 1)) {
            transferredBytes += entry.length;
        }
        long lineCount = content.getInsertedText().lines().count();
        long jobBytes = transferredBytes
                + BYTES_PER_LINE * lineCount
                + body.length()
                + response.body().size();
        softly.assertThat(fixture.meter.getAllocatedBytes())
                .as("allocatedBytes of %s with jobBytes=%d", shape, jobBytes)
                .isLessThan(FIXED_BYTES + MAX_BYTES_PER_BYTE * jobBytes);
        softly.assertThat(fixture.meter.getLoopAllocatedBytes())
                .as("loopAllocatedBytes of %s with transferredBytes=%d", shape, transferredBytes)
                .isLessThan(FIXED_LOOP_BYTES + MAX_LOOP_BYTES_PER_BYTE * transferredBytes);
    }
}
