package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import org.junit.jupiter.api.Test;

/** The attributes of schema version 2. */
class SchemaVersionTest {
    private static final Delta CELL = Delta.insertAt(0, "\n", Attributes.of("cell", "t/0/0"));

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @Test
    void refusesThemBelowFeatureLevel5() {
        fixture.clusterLevel.raiseTo(4);
        gateway.createDocument("plain", "text\n");
        var creation = new DocumentRequest.Create("alice", DeltaCodec.encode(CELL), 1);

        assertThat(getErrorCode(gateway.call("table", creation))).isEqualTo(ErrorCode.SCHEMA_VIOLATION);
        assertThat(getErrorCode(gateway.call("plain", createEdit("a", 1, 1, CELL))))
                .isEqualTo(ErrorCode.SCHEMA_VIOLATION);
        assertThat(gateway.readContent("plain", 0).schemaVersion()).isEqualTo(1);

        fixture.clusterLevel.raiseTo(5);

        assertThat(gateway.call("table", creation)).isEqualTo(new Committed(1));
        assertThat(gateway.readContent("table", 0).schemaVersion()).isEqualTo(2);
        assertThat(gateway.readContent("plain", 0).schemaVersion()).isEqualTo(1);
    }

    @Test
    void keepsALargeImageAndTheVersionAcrossAFailover() {
        fixture.clusterLevel.raiseTo(5);
        gateway.createDocument("contract", "\n");
        Attributes image = Attributes.of("image", "data:image/png;base64," + "AAAA".repeat(700_000));

        assertThat(gateway.call("contract", createEdit("a", 1, 1, Delta.insertAt(0, "\uFFFC", image))))
                .isEqualTo(new Committed(2));
        assertThat(gateway.call("contract", createEdit("a", 2, 2, Delta.insertAt(1, "x"))))
                .isEqualTo(new Committed(3));
        fixture.log.failOver(0);

        DocumentResponse.Content content = gateway.readContent("contract", 0);
        assertThat(content.schemaVersion()).isEqualTo(2);
        assertThat(DeltaCodec.decode(content.content())
                        .equals(Delta.builder()
                                .insert("\uFFFC", image)
                                .insert("x\n")
                                .build()))
                .isTrue();
    }
}
