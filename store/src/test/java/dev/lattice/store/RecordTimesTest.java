package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.RequestKey;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RecordTimesTest {
    static Stream<LogRecord> listRecords() {
        var key = new RequestKey(1, 2);
        return Stream.of(
                new LogRecord.VersionName("a", 1, "Draft", key),
                new LogRecord.Hold("a", new LegalHold(1, true, "counsel", 5), key),
                new LogRecord.CommentThreads("a", List.of()),
                new LogRecord.ConflictResolution("a", 7),
                new LogRecord.DisputeCheckpoint("a", new byte[] {1, 2, 3}),
                new LogRecord.Deletion("a"),
                new LogRecord.Restoration("a", true, List.of()));
    }

    @ParameterizedTest
    @MethodSource("listRecords")
    void timeFollowsTheFieldsWithoutChangingThem(LogRecord record) {
        byte[] payload = RecordTimes.encodeRecord(record, 1234);

        assertThat(LogRecord.decode(payload).encode()).isEqualTo(record.encode());
        assertThat(RecordTimes.findTimeMillis(record, payload)).hasValue(1234);
        assertThat(RecordTimes.findTimeMillis(record, record.encode())).isEmpty();
    }
}
