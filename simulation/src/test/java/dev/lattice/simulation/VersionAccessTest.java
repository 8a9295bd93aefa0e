package dev.lattice.simulation;

import static dev.lattice.simulation.SharedDeal.COLLEAGUE;
import static dev.lattice.simulation.SharedDeal.PATH;
import static dev.lattice.simulation.SharedDeal.SHARED_SEQ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What {@link NoninterferenceTest} cannot show: answers that are wrong in both deals, and what a reader must still get. */
class VersionAccessTest {
    private final SharedDeal deal;

    VersionAccessTest() throws IOException {
        deal = new SharedDeal(1, 1, true);
    }

    @Test
    void onlyTheCurrentVersionIsNotModified() {
        for (long seq : List.of(SHARED_SEQ - 1, SHARED_SEQ, SHARED_SEQ + 1, 999_999_999_999_999_999L)) {
            Map<String, String> headers = Map.of("If-None-Match", "\"%d-%d\"".formatted(deal.generation, seq));
            ApiResponse response = deal.gateway.sendRequest(createReader(0), "GET", PATH, headers, new byte[0]);

            assertThat(response.status()).isEqualTo(seq == SHARED_SEQ ? 304 : 200);
            assertThat(response.headers()).containsEntry("ETag", "\"%d-%d\"".formatted(deal.generation, SHARED_SEQ));
        }
    }

    @Test
    void timeBeforeTheCreationLooksLikeAHiddenVersion() {
        assertThat(deal.gateway
                        .sendRequest(createReader(SHARED_SEQ), "GET", PATH + "?time=1", "")
                        .status())
                .isEqualTo(403);
        assertThat(deal.gateway
                        .sendRequest(COLLEAGUE, "GET", PATH + "?time=1", "")
                        .status())
                .isEqualTo(404);
    }

    @Test
    void threadNeedsAVersionThatHistoryFromPermitsOrTheCurrentOne() {
        assertThat(List.of(
                        addThread(createReader(SHARED_SEQ), SHARED_SEQ - 1),
                        addThread(createReader(SHARED_SEQ), SHARED_SEQ),
                        addThread(createReader(SHARED_SEQ + 5), SHARED_SEQ),
                        addThread(createReader(0), SHARED_SEQ - 1)))
                .containsExactly(403, 201, 201, 201);
    }

    @Test
    void readerGetsTheEarlierThreadsOnTextThatItHas() throws IOException {
        assertThat(listThreadIds(createReader(SHARED_SEQ))).isEqualTo(deal.threadIds);
        assertThat(listThreadIds(createReader(0))).containsAll(deal.hiddenThreadIds);
        assertThat(listThreadIds(COLLEAGUE)).containsAll(deal.hiddenThreadIds);
    }

    @Test
    void readerGetsTheNamesOfSharedSuggestionsAndOfLaterAuthors() throws IOException {
        Delta insert = Delta.insertAt(0, "x");
        deal.requireSuccess(
                deal.getAdviser(0), "POST", "/edits", SharedDeal.createEditBody("a", SHARED_SEQ, insert, true));
        deal.requireSuccess(COLLEAGUE, "POST", "/edits", SharedDeal.createEditBody("b", SHARED_SEQ + 1, insert, true));
        Grant reader = createReader(SHARED_SEQ + 1);
        Delta guess = Delta.insertAt(
                0, "x", Attributes.of("ins", "g:" + deal.getAdviser(1).user()));
        deal.gateway.sendRequest(
                reader, "POST", PATH + "/edits", SharedDeal.createEditBody("c", SHARED_SEQ + 2, guess, false));

        assertThat(deal.requireSuccess(reader, "GET", "/suggestions", "").findValuesAsText("name"))
                .contains(deal.getAdviser(0).name(), COLLEAGUE.name())
                .doesNotContain(deal.getAdviser(1).name());
    }

    private List<String> listThreadIds(Grant grant) throws IOException {
        return deal.requireSuccess(grant, "GET", "/comments", "").findValuesAsText("id");
    }

    private int addThread(Grant grant, long seq) {
        String body = "{\"seq\": %d, \"start\": 0, \"end\": 3, \"text\": \"?\"}".formatted(seq);
        return deal.gateway.sendRequest(grant, "POST", PATH + "/comments", body).status();
    }

    private static Grant createReader(long historyFrom) {
        return new Grant("sam", "Sam", "*", Role.EDITOR, false, Long.MAX_VALUE, 0, 0, "Seller", historyFrom);
    }
}
