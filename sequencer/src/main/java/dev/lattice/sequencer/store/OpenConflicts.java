package dev.lattice.sequencer.store;

import dev.lattice.protocol.Conflict;
import dev.lattice.runtime.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects one user's open conflicts from the store and the records that it may not reflect yet. */
final class OpenConflicts {
    /** A list ends at either limit. Further conflicts appear in it as these are resolved. */
    private static final int MAX_COUNT = 200;

    private static final int MAX_BYTES = 1 << 20;

    private final KeyValueReader store;
    private final DocumentKeys keys;
    private final String user;
    private final Set<Long> resolvedIds = new HashSet<>();
    private final List<Conflict> conflicts = new ArrayList<>();
    private int byteCount;

    private OpenConflicts(KeyValueReader store, DocumentKeys keys, String user) {
        this.store = store;
        this.keys = keys;
        this.user = user;
    }

    static List<Conflict> readConflicts(KeyValueReader store, DocumentKeys keys, List<LogRecord> overlay, String user) {
        var list = new OpenConflicts(store, keys, user);
        Map<Long, Conflict> latestReports = new HashMap<>();
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.ConflictReport report) {
                latestReports.put(report.conflict().id(), report.conflict());
            } else if (record instanceof LogRecord.ConflictResolution resolution) {
                list.resolvedIds.add(resolution.conflictId());
            }
        }
        latestReports.values().forEach(list::addIfOpen);
        store.scanRange(keys.createConflictKey(0), keys.createConflictKey(Long.MAX_VALUE), stored -> {
            Conflict conflict = Conflict.readFrom(StoredFormat.openValue(stored.value()));
            if (!latestReports.containsKey(conflict.id())) {
                list.addIfOpen(conflict);
            }
            return !list.isFull();
        });
        return list.conflicts;
    }

    private boolean isFull() {
        return conflicts.size() >= MAX_COUNT || byteCount >= MAX_BYTES;
    }

    private void addIfOpen(Conflict conflict) {
        if (!isFull()
                && (user.isEmpty() || conflict.listUsers().contains(user))
                && !resolvedIds.contains(conflict.id())
                && store.get(keys.createResolutionKey(conflict.id())) == null) {
            conflicts.add(conflict);
            byteCount += conflict.toBytes().length;
        }
    }
}
