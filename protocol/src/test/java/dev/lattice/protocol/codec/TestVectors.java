package dev.lattice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.ot.Delta;
import java.io.IOException;
import java.nio.file.Path;

/** Reads the files under test-vectors/. */
final class TestVectors {
    static final Path DIRECTORY = Path.of("..", "test-vectors");
    static final ObjectMapper MAPPER = new ObjectMapper();

    private TestVectors() {}

    /** Returns the cases of a file. A relative {@code path} starts at {@link #DIRECTORY}. */
    static JsonNode readCases(String path) throws IOException {
        JsonNode cases = MAPPER.readTree(DIRECTORY.resolve(path).toFile());
        assertThat(cases.size()).isPositive();
        return cases;
    }

    static Delta parseOps(JsonNode testCase, String field) {
        return DeltaJson.fromJson(MAPPER.createObjectNode().set("ops", testCase.required(field)));
    }
}
