package dev.lattice.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.LogEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogTailTest {
    @Test
    void checksumCoversEarlierEntriesAndTheirOrder() {
        LogPrefix prefix = appendEntries(new LogTail(), 1, "abc").getPrefix(3);

        assertThat(appendEntries(new LogTail(), 1, "abcd").containsPrefix(prefix))
                .isTrue();
        assertThat(appendEntries(new LogTail(), 1, "xbc").containsPrefix(prefix))
                .isFalse();
        assertThat(appendEntries(new LogTail(), 1, "bac").containsPrefix(prefix))
                .isFalse();
    }

    @Test
    void checksumDoesNotDependOnAppliedIndex() {
        LogTail tail = appendEntries(new LogTail(), 1, "abc");
        tail.discardThrough(2);

        assertThat(appendEntries(tail, 1, "d").getPrefix(4))
                .isEqualTo(appendEntries(new LogTail(), 1, "abcd").getPrefix(4));
    }

    @Test
    void baseWithoutChecksumMatchesAnyContentUntilNextEpoch() {
        LogTail complete = appendEntries(appendEntries(new LogTail(), 1, "abc"), 2, "d");
        var upgraded = new LogTail();
        upgraded.resetTo(new LogPosition(1, 2));
        appendEntries(appendEntries(upgraded, 1, "c"), 2, "d");

        assertThat(upgraded.getPrefix(3).checksum()).isEqualTo(LogPrefix.UNKNOWN_CHECKSUM);
        assertThat(upgraded.containsPrefix(complete.getPrefix(3))).isTrue();
        assertThat(upgraded.getPrefix(4)).isEqualTo(complete.getPrefix(4));
    }

    private static LogTail appendEntries(LogTail tail, long epoch, String payloads) {
        payloads.chars()
                .forEach(payload -> tail.overwriteEntries(new EntryBatch(
                        tail.getLastPosition(),
                        List.of(new LogEntry(epoch, tail.getLastIndex() + 1, new byte[] {(byte) payload})))));
        return tail;
    }
}
