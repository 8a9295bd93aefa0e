package dev.lattice.history;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Entry;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sources that the entries of a replay declare. A first pass collects their addresses. The replay captures the history at
 * each address when it reaches that version, and hands it to the entry that inserts the text again.
 */
final class DeclaredSources {
    private static final int SOURCE_BYTES = 192;
    private static final int SOURCE_COST = 30;

    /** The part of the meter's memory for addresses and captures. A source beyond it is ignored. */
    private static final int MEMORY_DIVISOR = 4;

    /** {@code capture} is null until the replay reaches the address, and stays so if that is outside the replay. */
    static final class Source {
        final int insertOffset;
        final Address address;

        @Nullable
        CapturedText capture;

        Source(int insertOffset, Address address) {
            this.insertOffset = insertOffset;
            this.address = address;
        }

        int getEndOffset() {
            return insertOffset + address.length();
        }
    }

    private record EditId(String user, String clientId, long clientSeq) {}

    private final Map<Long, List<Source>> sourcesByDeclaringSeq = new HashMap<>();
    private final Map<Long, List<Source>> sourcesByVersion = new HashMap<>();
    private final Map<EditId, List<Source>> sourcesByEdit = new HashMap<>();
    private final Set<String> users = new HashSet<>();
    private final CostMeter meter;
    private long byteCount;

    DeclaredSources(CostMeter meter) {
        this.meter = meter;
    }

    /** Skips the sources that overlap or exceed the entry's inserts, so that the captures are no longer than those. */
    void addDeclaration(long seq, Entry entry, Declaration declaration) {
        int endOffset = 0;
        for (Declaration.Source declared : declaration.references().sources()) {
            meter.addCost(SOURCE_COST);
            var source = new Source(declared.insertOffset(), declared.address());
            Address address = source.address;
            // The encoding of an entry has at least one byte for each inserted code unit.
            if (source.insertOffset < endOffset
                    || address.length() == 0
                    || source.getEndOffset() > entry.delta().length
                    || !tryReserveBytes(SOURCE_BYTES)) {
                continue;
            }
            endOffset = source.getEndOffset();
            users.add(entry.user());
            addSource(sourcesByDeclaringSeq, seq, source);
            if (address.clientSeq() == 0) {
                addSource(sourcesByVersion, address.seq(), source);
            } else {
                String clientId = address.clientId().isEmpty() ? entry.clientId() : address.clientId();
                addSource(sourcesByEdit, new EditId(entry.user(), clientId, address.clientSeq()), source);
            }
        }
    }

    private static <K> void addSource(Map<K, List<Source>> sourcesByKey, K key, Source source) {
        sourcesByKey.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(source);
    }

    /** Returns whether any entry of {@code user} declares a source. */
    boolean hasUser(String user) {
        return users.contains(user);
    }

    /** Returns the sources of entry {@code seq}, in ascending order. */
    List<Source> getSources(long seq) {
        return sourcesByDeclaringSeq.getOrDefault(seq, List.of());
    }

    /** Call once entry {@code seq} is applied. */
    void releaseSources(long seq) {
        for (Source source : getSources(seq)) {
            long releasedBytes = source.capture == null ? 0 : source.capture.estimateBytes();
            source.capture = null;
            byteCount -= releasedBytes;
            meter.releaseBytes(releasedBytes);
        }
    }

    void releaseMemory() {
        meter.releaseBytes(byteCount);
    }

    /** {@code attribution} is at version {@code seq}. */
    void captureVersion(long seq, Attribution attribution) {
        for (Source source : sourcesByVersion.getOrDefault(seq, List.of())) {
            captureSource(source, source.address.index(), attribution);
        }
    }

    /** {@code attribution} has just applied {@code edit}, the delta of {@code entry}. */
    void captureInserts(Entry entry, Delta edit, Attribution attribution) {
        if (sourcesByEdit.isEmpty()) {
            return;
        }
        List<Source> sources = sourcesByEdit.remove(new EditId(entry.user(), entry.clientId(), entry.clientSeq()));
        if (sources == null) {
            return;
        }
        var remaining = new PriorityQueue<Source>(Comparator.comparingInt(source -> source.address.index()));
        remaining.addAll(sources);
        int index = 0;
        int insertOffset = 0;
        for (Component component : edit.getComponents()) {
            int endOffset = insertOffset + (component.isInsert() ? component.length() : 0);
            while (!remaining.isEmpty() && remaining.element().address.index() < endOffset) {
                Source source = remaining.remove();
                captureSource(source, index + source.address.index() - insertOffset, attribution);
            }
            insertOffset = endOffset;
            index += component.isDelete() ? 0 : component.length();
        }
    }

    private void captureSource(Source source, int index, Attribution attribution) {
        CapturedText capture = attribution.captureText(index, source.address.length());
        source.capture = capture != null && tryReserveBytes(capture.estimateBytes()) ? capture : null;
    }

    private boolean tryReserveBytes(long addedBytes) {
        if (byteCount + addedBytes > meter.getMaxBytes() / MEMORY_DIVISOR) {
            return false;
        }
        meter.addBytes(addedBytes);
        byteCount += addedBytes;
        return true;
    }
}
