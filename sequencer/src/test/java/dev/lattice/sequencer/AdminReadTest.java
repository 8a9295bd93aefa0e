package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.EntryApplier;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.sequencer.admin.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminReadTest {
    @Test
    void reportsBadBlockToLogUnlessReplicaWasReplacedSince() {
        var fixture = new SequencerFixture();
        var admin = new FakeAdminClient(fixture);
        fixture.gateway.createDocument("damaged", "ab\n");
        fixture.runForMillis(1000);
        List<byte[]> keys = new ArrayList<>();
        fixture.disk
                .getStore()
                .scanRange(
                        EntryApplier.createKeyPrefix(0),
                        EntryApplier.createKeyPrefix(1),
                        value -> keys.add(value.key()));
        keys.forEach(fixture.disk::corruptValue);
        admin.sendRequest(new AdminRequest.OpenSnapshot(0, 0, "", ""), ByteReader::readVarint);

        assertThat(admin.sendRequest(new AdminRequest.ReadValues(), ByteReader::readVarint))
                .isEqualTo(ErrorCode.INTERNAL_ERROR);
        assertThat(fixture.log.corruptionReportCount).isOne();

        fixture.log.resetCount++;
        assertThat(admin.sendRequest(new AdminRequest.ReadValues(), ByteReader::readVarint))
                .isEqualTo(ErrorCode.INTERNAL_ERROR);
        assertThat(fixture.log.corruptionReportCount).isOne();
    }
}
