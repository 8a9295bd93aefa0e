package dev.lattice.gateway;

import static dev.lattice.gateway.HttpFixture.createEditBody;
import static dev.lattice.gateway.HttpFixture.readText;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Suggestion;
import dev.lattice.protocol.link.DocumentRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuggestionRoutesTest {
    private static final String SUGGEST = "\"suggest\":true,";
    private static final String ALL = "{\"seq\":1,\"all\":true}";

    @Test
    void listsOverlappingDeletionsWithOneCopyOfTheirText() throws IOException {
        String text = "\"quoted\" \\ é 😀\t\n".repeat(20_000);
        var fixture = new HttpFixture(Delta.builder()
                .insert(text, createDeletions(60))
                .insert("kept")
                .insert("short", Attributes.of("del:s0", "sam"))
                .insert("\n")
                .build());

        ApiResponse response = fixture.sendRequest("viewer", "GET", "/suggestions", "");

        assertThat(fixture.meter.getAllocatedBytes()).isLessThan(response.body().size() / 2);
        JsonNode suggestions =
                new ObjectMapper().readTree(response.body().openStream()).get("suggestions");
        assertThat(suggestions).hasSize(60);
        assertThat(suggestions.get(0).get("deletedText").asText()).isEqualTo(text + " … short");
        assertThat(suggestions.get(59).get("deletedText").asText()).isEqualTo(text);
    }

    @Test
    void refusesAListOfShortRunsBeforeItFillsTheHeap() {
        DeltaBuilder content = Delta.builder();
        Attributes deletions = createDeletions(60);
        for (int index = 0; index < 4000; index++) {
            content.insert("x".repeat(3000), deletions).insert(" ");
        }
        var fixture = new HttpFixture(content.insert("\n").build());

        assertThat(fixture.sendRequest("viewer", "GET", "/suggestions", "").status())
                .isEqualTo(413);
    }

    @Test
    void refusesASuggestedFormatWhoseMarksExceedTheLimitBeforeItBuildsThemAll() {
        int runCount = 20_000;
        DeltaBuilder content = Delta.builder();
        for (int index = 0; index < runCount; index++) {
            content.insert("x", Attributes.NONE.withValue("bold", index % 2 == 0 ? true : null));
        }
        var fixture = new HttpFixture(content.insert("\n").build());
        Attributes change = Attributes.of("bold", true).with("image", "data:image/png;base64," + "A".repeat(30_000));

        ApiResponse response = fixture.sendRequest(
                "sam",
                "POST",
                "/edits",
                createEditBody(
                        1, SUGGEST, Delta.builder().retain(runCount, change).build()));

        assertThat(readText(response)).contains("edit_too_large");
        assertThat(fixture.meter.getAllocatedBytes()).isLessThan(100_000_000);
    }

    @Test
    void rejectsASuggestionOfAnyNumberOfLines() {
        Attributes cell = Attributes.of("ins", "a:sam").with("cell", "t/r/c");
        var fixture = new HttpFixture(Delta.builder()
                .insert("\n".repeat(4_000_000), cell)
                .insert("Terms\n")
                .build());

        assertThat(readText(fixture.sendRequest("ann", "GET", "/export?suggestions=rejected", "")))
                .isEqualTo("Terms\n");
        assertThat(fixture.sendRequest("ann", "POST", "/suggestions/reject", ALL)
                        .status())
                .isEqualTo(200);
        assertThat(fixture.getContent().getText()).isEqualTo("Terms\n");
    }

    @Test
    void rejectsASuggestionThatExceedsOneEditInConsecutiveParts() {
        int repeatCount = 60_000;
        DeltaBuilder content = Delta.builder();
        for (int index = 0; index < repeatCount; index++) {
            content.insert("a", Attributes.of("del:a", "sam"))
                    .insert("b")
                    .insert("x", Attributes.of("ins", "a:sam"))
                    .insert("c");
        }
        var fixture = new HttpFixture(content.insert("\n").build());

        assertThat(readText(fixture.sendRequest("ann", "POST", "/suggestions/reject", ALL)))
                .isEqualTo("{\"seq\":4}");

        assertThat(fixture.getContent().toDelta()).isEqualTo(Delta.insertAt(0, "abc".repeat(repeatCount) + "\n"));
        assertThat(listEdits(fixture))
                .extracting(DocumentRequest.SubmitEdit::baseSeq)
                .containsExactly(1L, 2L, 3L);
        assertThat(listEdits(fixture))
                .extracting(DocumentRequest.SubmitEdit::clientId)
                .doesNotHaveDuplicates();
    }

    @Test
    void givesTwoUsersSuggestionsWithOneClientIdDifferentIds() {
        var fixture = new HttpFixture(Delta.insertAt(0, "is not liable\n"));

        fixture.sendRequest("sam", "POST", "/edits", createEditBody(1, SUGGEST, Delta.deleteAt(3, 4)));
        fixture.sendRequest("sue", "POST", "/edits", createEditBody(2, SUGGEST, Delta.deleteAt(0, 13)));

        assertThat(Suggestion.listSuggestions(fixture.getContent().toDelta().getComponents()))
                .extracting(Suggestion::deletedText)
                .containsExactly("is not liable", "not ");
    }

    @Test
    void endsAConflictOnlyByAnEditThatIsNoSuggestion() {
        var fixture = new HttpFixture(Delta.insertAt(0, "500300\n"));
        String choice = "\"conflictId\":\"7\",";

        fixture.sendRequest("ann", "POST", "/edits", createEditBody(1, SUGGEST + choice, Delta.deleteAt(0, 3)));
        fixture.sendRequest("bob", "POST", "/edits", createEditBody(2, choice, Delta.deleteAt(0, 3)));

        assertThat(listEdits(fixture))
                .extracting(DocumentRequest.SubmitEdit::conflictId)
                .containsExactly(0L, 7L);
    }

    @Test
    void rendersASmallSparseTableOffTheEventLoop() {
        DeltaBuilder content = Delta.builder();
        for (int index = 0; index < 200; index++) {
            content.insert("\n", Attributes.of("cell", "t/" + index + "/" + index));
        }
        var fixture = new HttpFixture(content.insert("\n").build());
        fixture.sendRequest("viewer", "GET", "/export?format=html", "");

        ApiResponse response = fixture.sendRequest("viewer", "GET", "/export?format=html", "");

        assertThat(response.body().size()).isGreaterThan(2_000_000);
        assertThat(fixture.meter.getLoopAllocatedBytes()).isLessThan(1_000_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sam\tstrike\t\ttrue", "sam\tstrike\ttrue\ttrue", "sam\tindent\t\t1\tstrike\t\ttrue"})
    void exportsShowASuggestedFormatThatOnlyItsMarkHas(String mark) {
        var fixture = new HttpFixture(Delta.builder()
                .insert("is ")
                .insert("not", Attributes.of("format:a", mark))
                .insert(" liable\n")
                .build());

        assertThat(readText(fixture.sendRequest("ann", "GET", "/export", "")))
                .isEqualTo("is [reformatted: [struck: not]] liable\n");
        assertThat(readText(fixture.sendRequest("ann", "GET", "/export?format=html", "")))
                .contains("<s>not</s>");
        // The parts of a Word file are not compressed.
        assertThat(readText(fixture.sendRequest("ann", "GET", "/export?format=docx", "")))
                .containsPattern("<w:strike/><w:rPrChange [^>]*\"sam\"");
        assertThat(readText(fixture.sendRequest("ann", "GET", "/export?suggestions=accepted", "")))
                .isEqualTo("is [struck: not] liable\n");
        assertThat(readText(fixture.sendRequest("ann", "GET", "/export?suggestions=rejected", "")))
                .isEqualTo("is not liable\n");
    }

    private static Attributes createDeletions(int count) {
        Attributes deletions = Attributes.NONE;
        for (int index = 0; index < count; index++) {
            deletions = deletions.with("del:s" + index, "sam");
        }
        return deletions;
    }

    private static List<DocumentRequest.SubmitEdit> listEdits(HttpFixture fixture) {
        return GatewayFixture.selectByType(fixture.gateway.first.requests, DocumentRequest.SubmitEdit.class);
    }
}
