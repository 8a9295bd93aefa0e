package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamedWriteTest {
    private static final String DOCUMENT_ID = "deal";
    private static final byte[] CONTENT = DeltaCodec.encode(Delta.insertAt(0, "\n"));
    private static final byte[] EDIT = DeltaCodec.encode(Delta.insertAt(0, "x"));

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @Test
    void eachWriteCommitsItsAuthorNameUnlessItIsRefused() {
        gateway.call(DOCUMENT_ID, new DocumentRequest.Create("a", CONTENT, 1, "Creator"));
        assertThat(listNames()).containsExactly("Creator");
        gateway.call(DOCUMENT_ID, new DocumentRequest.Create("x", CONTENT, 2, "Refused creator"));
        gateway.call(DOCUMENT_ID, new DocumentRequest.SubmitEdit("b", "client", 1, 1, EDIT, Originals.NONE, "Caller"));
        int subscriptionId = gateway.subscribe(DOCUMENT_ID).subscriptionId();
        gateway.sendMessage(new GatewayMessage.Submit(
                subscriptionId, 1, "c", "client", 1, 2, 1, EDIT, false, Originals.NONE, "Typist", new byte[0], false));
        gateway.takeMessage(OwnerMessage.Entries.class);
        gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("y", 2, false, "Refused signer"));
        gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("d", 3, true, "Signer"));
        gateway.call(
                DOCUMENT_ID,
                new DocumentRequest.SubmitEdit("z", "client", 1, 3, EDIT, Originals.NONE, "Refused caller"));

        List<String> expectedNames = List.of("Creator", "Caller", "Typist", "Signer");
        assertThat(listNames()).isEqualTo(expectedNames);
        while (!fixture.log.listUnappliedEntries(0).isEmpty()) {
            gateway.call(DOCUMENT_ID, new DocumentRequest.NameVersion(1, "First"));
        }
        assertThat(listNames()).as("names once the records are applied").isEqualTo(expectedNames);
    }

    private List<String> listNames() {
        var response = (DocumentResponse.Authors) gateway.call(DOCUMENT_ID, new DocumentRequest.ListAuthors(""));
        return response.authors().stream().map(Author::name).toList();
    }
}
