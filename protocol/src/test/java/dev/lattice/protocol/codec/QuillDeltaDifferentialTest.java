package dev.lattice.protocol.codec;

import static dev.lattice.protocol.codec.TestVectors.parseOps;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Compares with results of the npm package quill-delta. {@code npm test} in test-vectors/ runs it on fresh cases. */
class QuillDeltaDifferentialTest {
    @Test
    void matchesQuillDelta() throws IOException {
        for (JsonNode testCase :
                TestVectors.readCases(System.getProperty("lattice.operationCases", "delta-operations.json"))) {
            try {
                checkCase(testCase);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("Failed for case " + testCase, failure);
            }
        }
    }

    private static void checkCase(JsonNode testCase) {
        Document document = Document.fromContent(parseOps(testCase, "content"));
        Delta first = parseOps(testCase, "first");
        Delta concurrent = parseOps(testCase, "concurrent");
        int index = testCase.required("index").intValue();

        assertThat(first.transform(concurrent, true)).isEqualTo(parseOps(testCase, "transformedWithPriority"));
        assertThat(first.transform(concurrent, false)).isEqualTo(parseOps(testCase, "transformedWithoutPriority"));
        assertThat(first.transformSubmitted(concurrent, true)).isEqualTo(parseOps(testCase, "continuationAfterFirst"));
        assertThat(concurrent.transformLogged(first, true)).isEqualTo(parseOps(testCase, "firstAfterContinuation"));
        assertThat(first.compose(parseOps(testCase, "next"))).isEqualTo(parseOps(testCase, "composed"));
        assertThat(first.transformPosition(index, true))
                .isEqualTo(testCase.required("indexWithPriority").intValue());
        assertThat(first.transformPosition(index, false))
                .isEqualTo(testCase.required("indexWithoutPriority").intValue());
        assertThat(document.invert(first)).isEqualTo(parseOps(testCase, "inverse"));
        document.apply(first);
        assertThat(document.toDelta()).isEqualTo(parseOps(testCase, "afterFirst"));
    }
}
