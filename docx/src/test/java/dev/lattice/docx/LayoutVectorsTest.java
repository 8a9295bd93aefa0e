package dev.lattice.docx;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the layout cases of test-vectors/, which the TypeScript SDK also runs. */
class LayoutVectorsTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    @ParameterizedTest
    @ValueSource(strings = {"layout.json", "layout-random.json"})
    void displaysAndExportsEachCase(String fileName) throws IOException {
        JsonNode cases = MAPPER.readTree(Path.of("..", "test-vectors", fileName).toFile());
        assertThat(cases).isNotEmpty();
        for (JsonNode testCase : cases) {
            Delta content = DeltaJson.fromJson(MAPPER.createObjectNode().set("ops", testCase.get("ops")));
            Schema.validateContent(content);
            List<String> expectedBlocks = new ArrayList<>();
            testCase.get("blocks").forEach(block -> expectedBlocks.add(block.asText()));

            assertThat(LayoutRenderer.renderBlocks(content))
                    .as(testCase.get("name").asText())
                    .isEqualTo(expectedBlocks);
            assertThat(removeMarkup(
                            LayoutRenderer.renderBlocks(TestFile.decodeContent(TestFile.importExport(content)))))
                    .as("the export of " + testCase.get("name").asText())
                    .isEqualTo(removeMarkup(expectedBlocks));
        }
    }

    /** An export writes a missing reference and a repeated mark as text, and adds the paragraphs that Word needs around a table. */
    private static String removeMarkup(List<String> blocks) {
        return String.join("/", blocks)
                .replace("{?}", "[Reference not found]")
                .replaceAll("[{}]", "")
                .replaceAll(">/+", ">")
                .replace("/<", "<");
    }
}
