package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static dev.lattice.gateway.GatewayFixture.selectByType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When and how the subscription of a document that has been idle follows a new owner. */
class ResubscriptionTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final FakeConnection alice = fixture.openEditor("alice");

    @BeforeEach
    void waitUntilIdle() {
        fixture.runMillis(11_000);
    }

    @Test
    void defersIdleDocumentForUnderTwoSeconds() {
        handOver();
        assertThat(listSubscribeMessages()).isEmpty();

        fixture.second.commitInsert(DOCUMENT, "x");
        fixture.runMillis(1_900);

        assertThat(alice.received.getText()).isEqualTo("xhello\n");
    }

    @Test
    void resumesEditedDocumentAtOnceFromItsLastEntry() {
        alice.submitInsert(1, 0, "x");
        fixture.runMillis(50);

        handOver();

        assertThat(listSubscribeMessages()).singleElement().satisfies(subscribe -> {
            assertThat(subscribe.generation()).isEqualTo(fixture.store.getLog(DOCUMENT).generation);
            assertThat(subscribe.afterSeq()).isEqualTo(2);
            assertThat(subscribe.expectsEdits()).isTrue();
        });
    }

    @Test
    void endsDeferralAtEdit() {
        handOver();

        alice.submitInsert(1, 0, "x");
        fixture.runMillis(20);

        assertThat(alice.received.getAll(ServerMessage.Reset.class)).hasSize(1);
    }

    @Test
    void endsDeferralAtOpen() {
        handOver();

        assertThat(fixture.openEditor("bob").received.getText()).isEqualTo("hello\n");
    }

    @Test
    void endsDeferralAtEditThroughAnotherGateway() {
        handOver();

        fixture.second.commitInsert(DOCUMENT, "x");
        fixture.second.broadcast(new OwnerMessage.DocumentChanged(DOCUMENT));
        fixture.runMillis(50);

        assertThat(alice.received.getText()).isEqualTo("xhello\n");
    }

    @Test
    void replacesUnansweredIdleRequestAtEdit() {
        fixture.second.holdsSubscriptions = true;
        handOver();
        fixture.runMillis(1_900);

        alice.submitInsert(1, 0, "x");
        alice.submitInsert(2, 0, "y");
        fixture.runMillis(20);

        assertThat(listSubscribeMessages())
                .extracting(GatewayMessage.Subscribe::idle, GatewayMessage.Subscribe::expectsEdits)
                .containsExactly(tuple(true, false), tuple(false, true));
    }

    @Test
    void doesNotCountDeferralAsOutage() {
        fixture.firstProcess.kill();
        fixture.runMillis(2_900);

        fixture.second.announceOwner(2, "s2");
        fixture.runMillis(4_000);

        assertThat(alice.received.getAll(ServerMessage.Move.class)).isEmpty();
    }

    @Test
    void doesNotDeferWithinEpochWhoseChangesAreNotReported() {
        fixture.first.announceOwner(1, "");
        fixture.first.commitSilently(DOCUMENT, "x");

        fixture.first.announceOwner(1, "s1");
        fixture.runMillis(50);

        assertThat(alice.received.getText()).isEqualTo("xhello\n");
    }

    private void handOver() {
        fixture.first.announceOwner(2, "s2");
        fixture.second.announceOwner(2, "s2");
        fixture.runMillis(20);
    }

    private List<GatewayMessage.Subscribe> listSubscribeMessages() {
        return selectByType(fixture.second.messages, GatewayMessage.Subscribe.class);
    }
}
