package dev.lattice.archive.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.archive.cluster.SpillFile;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.format.ShardCopy;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.sequencer.admin.LogPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ShardLogTest {
    private static final int ENTRIES_PER_SEGMENT = 2;

    @Test
    void keepsNoPageThatTheBaseCopyReflects() throws IOException {
        try (var spillFile = new SpillFile()) {
            var log = new ShardLog(createBase(5), RestorePlan.LATEST, spillFile, 1);
            for (int sequence = 1; sequence <= 4; sequence++) {
                Segment segment = createSegment(sequence);
                log.addSegment(segment, segment.pages().get(0));
            }

            List<Long> indexes = new ArrayList<>();
            log.visitEntries(entry -> indexes.add(entry.index()));
            assertThat(indexes).containsExactly(5L, 6L, 7L, 8L);
            assertThat(log.isIncomplete()).isFalse();
        }
    }

    private static Catalog.Base createBase(long index) {
        var copy = new ShardCopy(
                0, createCursor(index), 0, new TreeMap<>(Map.of("", index)), 0, 0, List.of(), List.of(), List.of());
        var manifest = new BaseManifest(BaseManifest.FORMAT_VERSION, "base", 1, 1, 5, "", 3, List.of(), List.of(copy));
        return new Catalog.Base(manifest, copy);
    }

    private static Segment createSegment(long sequence) {
        long lastIndex = sequence * ENTRIES_PER_SEGMENT;
        long afterIndex = lastIndex - ENTRIES_PER_SEGMENT;
        var entries = new ByteWriter();
        for (long index = afterIndex + 1; index <= lastIndex; index++) {
            LogPage.writeEntry(entries, new LogEntry(1, index, new byte[] {1}));
        }
        var page = new LogPage(0, 0, afterIndex, lastIndex, true, entries.toByteArray());
        return new Segment(sequence, sequence, 5, List.of(), List.of(createCursor(lastIndex)), List.of(page), 0);
    }

    private static ShardCursor createCursor(long index) {
        return new ShardCursor(0, 1, 0, index, 0, 0);
    }
}
