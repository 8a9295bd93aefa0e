package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SuggestionTest {
    private static final Delta SUGGESTION = Delta.insertAt(0, "Do not ", Attributes.of("ins", "a:suggester"));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAFreezeWhileASuggestionIsOpen(boolean failsOver) {
        var fixture = new ConflictFixture("Pay");
        fixture.saveEdit("suggester", 1, SUGGESTION, References.NONE);
        if (failsOver) {
            fixture.failOver();
        }
        assertThat(getErrorCode(fixture.freezeDocument(0))).isEqualTo(ErrorCode.OPEN_SUGGESTIONS);

        fixture.saveEdit("alice", 2, Delta.deleteAt(0, 7), References.NONE);
        if (failsOver) {
            fixture.failOver();
        }

        assertThat(fixture.freezeDocument(0)).isInstanceOf(DocumentResponse.Frozen.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAFreezeOfAVersionThatWasFrozenWithItsSuggestions(boolean failsOver) {
        var fixture = new ConflictFixture("Pay");
        fixture.saveEdit("suggester", 1, SUGGESTION, References.NONE);
        var ignoringFreeze = new DocumentRequest.Freeze("admin", 2, true, "", List.of(), true);
        DocumentResponse frozen = fixture.call(ignoringFreeze);
        if (failsOver) {
            fixture.failOver();
        }

        assertThat(getErrorCode(fixture.freezeDocument(2))).isEqualTo(ErrorCode.OPEN_SUGGESTIONS);
        assertThat(fixture.call(ignoringFreeze)).isEqualTo(frozen).isInstanceOf(DocumentResponse.Frozen.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"DECLARED_STREAM", "REQUEST"})
    void refusesASuggestersDeletionOfAcceptedTextFromAnEarlierBase(ConflictFixture.Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay");
        fixture.saveEdit("suggester", 1, SUGGESTION, References.NONE);
        fixture.saveEdit(
                "alice",
                2,
                Delta.builder().retain(7, Attributes.of("ins", null)).build(),
                References.NONE);

        fixture.sendEdit("suggester", 2, Delta.deleteAt(3, 4), References.NONE);
        fixture.saveEdit("alice", 3, Delta.insertAt(10, "."), References.NONE);

        assertThat(fixture.readText(0)).startsWith("Do not Pay.");
    }

    @ParameterizedTest
    @ValueSource(strings = {"carol", "suggester"})
    void ignoresOnlyASuggestersDismissalOfAConflict(String user) {
        var fixture = ConflictFixture.createWithConflict(ConflictFixture.Channel.DECLARED_STREAM);
        var dismissal = new Declaration.Dismissal(fixture.getOnlyConflict().id(), 3, new Declaration.Range(4, 6));

        fixture.saveEdit(user, 3, Delta.EMPTY, References.fromDismissals(List.of(dismissal)));

        assertThat(fixture.listConflicts("")).hasSize(user.equals("suggester") ? 1 : 0);
    }
}
