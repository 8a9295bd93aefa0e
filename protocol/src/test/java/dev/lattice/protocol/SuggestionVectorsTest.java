package dev.lattice.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.SuggesterRules;
import dev.lattice.ot.Suggestion;
import dev.lattice.ot.SuggestionResolver;
import dev.lattice.ot.SuggestionResolver.Decision;
import dev.lattice.ot.SuggestionTracker;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs test-vectors/suggestions.json, which the TypeScript SDK writes. */
class SuggestionVectorsTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    @Test
    void tracksListsAndResolvesAsTheSdkDoes() throws IOException {
        JsonNode cases = MAPPER.readTree(
                Path.of("..", "test-vectors", "suggestions.json").toFile());
        assertThat(cases).isNotEmpty();
        for (JsonNode testCase : cases) {
            Document content = Document.fromContent(readDelta(testCase, "content"));
            Delta edit = readDelta(testCase, "edit");

            Delta tracked = new SuggestionTracker("new", "sam").trackEdit(edit, content);

            assertThat(tracked).isEqualTo(readDelta(testCase, "tracked"));
            assertThat(catchThrowable(() -> SuggesterRules.validateEdit(edit, content, "sam")) == null)
                    .isEqualTo(testCase.get("isPermitted").asBoolean());
            content.apply(tracked);
            JsonNode suggestions = MAPPER.valueToTree(
                    Suggestion.listSuggestions(content.toDelta().getComponents()).stream()
                            .map(suggestion -> Map.of(
                                    "id",
                                    suggestion.id(),
                                    "author",
                                    suggestion.author(),
                                    "start",
                                    suggestion.start(),
                                    "end",
                                    suggestion.end(),
                                    "insertedText",
                                    suggestion.insertedText(),
                                    "deletedText",
                                    suggestion.deletedText(),
                                    "formats",
                                    suggestion.formats()))
                            .toList());
            assertThat(suggestions).isEqualTo(testCase.get("suggestions"));
            for (Decision decision : Decision.values()) {
                assertThat(new SuggestionResolver(decision, id -> id.endsWith(":sam"))
                                .createEdit(content.toDelta().getComponents()))
                        .isEqualTo(readDelta(testCase, decision.name().toLowerCase(Locale.ROOT)));
            }
        }
    }

    private static Delta readDelta(JsonNode testCase, String field) {
        return DeltaJson.fromJson(MAPPER.createObjectNode().set("ops", testCase.get(field)));
    }
}
