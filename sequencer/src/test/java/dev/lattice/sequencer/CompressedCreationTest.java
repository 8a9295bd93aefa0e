package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import dev.lattice.store.LogRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompressedCreationTest {
    private static final byte[] CONTENT =
            DeltaCodec.encode(Delta.insertAt(0, "The Seller shall deliver.\n".repeat(2000)));

    private final SequencerFixture fixture = new SequencerFixture();

    @ParameterizedTest
    @CsvSource({"4, false", "5, true"})
    void compressesFromFeatureLevel5AndRecognizesARepetition(int featureLevel, boolean expectedCompression) {
        var request = new DocumentRequest.Create("alice", CONTENT, 1);
        fixture.clusterLevel.raiseTo(featureLevel);

        assertThat(fixture.gateway.call("contract", request)).isEqualTo(new Committed(1));

        var creation = (LogRecord.Creation) fixture.log.listRecords().get(0);
        assertThat(creation.compressedChunk() != null).isEqualTo(expectedCompression);

        fixture.clusterLevel.raiseTo(5);
        fixture.log.failOver(0);

        assertThat(fixture.gateway.call("contract", request)).isEqualTo(new Committed(1));
        assertThat(fixture.gateway.readContent("contract", 0).content()).isEqualTo(CONTENT);
    }
}
