package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.history.Author;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hides from one reader what others added and removed before its token was issued, or before its {@code historyFrom}. A masked entry has a
 * character or an attribute's value only if the version after the last masked entry has it. Every length and every key of a retain stays,
 * so the reader transforms its unsaved edits as the owner does, and the masked entries themselves remove every placeholder.
 *
 * <p>The caller passes the missed pages in order to {@link #scanPage} while {@link #isScanning}, and then again to {@link #maskPage}.
 */
final class EntryMask {
    /**
     * The only attributes that are never masked. They hold no wording, and a client needs them to keep the formats of its unsaved
     * lines while entries split and join those.
     */
    private static final Set<String> LINE_STRUCTURE_KEYS = Set.of(
            "block",
            "indent",
            "align",
            "cell",
            "merged",
            "removed",
            "cellWidth",
            "note",
            "style",
            "cellStyle",
            "section");

    private static final char MASKED_CHARACTER = '*';
    /** Replaces a surrogate pair, so that no edit of the reader can split the original. */
    private static final int MASKED_CODE_POINT = 0x1F7B6;

    /** No client may use it, so no reader takes a masked entry for its own. */
    private static final String HIDDEN_CLIENT_ID = "";

    private static final int AUTHOR_SHIFT = 40;

    private final String user;
    private final boolean hidesAuthors;
    private final long startMillis;
    private final long headSeq;
    private final TextOrigins origins = new TextOrigins();
    /** Each author numbers its inserted characters, so that one run holds its typing although others type meanwhile. */
    private final Map<Long, Long> nextOriginByAuthor = new HashMap<>();
    /** The start and end of the origins that remain in version {@link #lastSeq}. */
    private final TreeMap<Long, Long> visibleRanges = new TreeMap<>();

    /** The key and the value's digest of each attribute that the masked entries have set, and that version has. */
    private final Set<Map.Entry<String, Object>> visibleValues = new HashSet<>();

    private long lastSeq;
    private boolean scanning = true;

    /** Masks the entries through {@code headSeq} that precede {@code startMillis}. */
    private EntryMask(Grant grant, long startMillis, long afterSeq, long headSeq) {
        user = grant.user();
        hidesAuthors = grant.getFirstAttributedSeq() > 1;
        this.startMillis = startMillis;
        lastSeq = afterSeq;
        this.headSeq = headSeq;
    }

    /** Returns the mask of the entries in {@code (afterSeq, headSeq]}, or null if {@code grant} covers them all. */
    static @Nullable EntryMask createIfRequired(Grant grant, long afterSeq, long headSeq, long nowMillis) {
        boolean isLimitedBySeq = grant.historyFrom() > 0;
        long startMillis = isLimitedBySeq ? Long.MAX_VALUE : grant.getCoverageStartMillis(nowMillis);
        long lastMaskedSeq = isLimitedBySeq ? Math.min(headSeq, grant.historyFrom()) : headSeq;
        return afterSeq < lastMaskedSeq && startMillis != 0
                ? new EntryMask(grant, startMillis, afterSeq, lastMaskedSeq)
                : null;
    }

    boolean isScanning() {
        return scanning;
    }

    /** Returns the last entry that has been scanned and precedes the token. */
    long getLastSeq() {
        return lastSeq;
    }

    long estimateBytes() {
        return origins.estimateBytes();
    }

    /** {@code page} must follow {@link #getLastSeq}. {@code chargeJob} runs as {@link #estimateBytes} grows, and may throw. */
    void scanPage(EntryCache.Page page, Runnable chargeJob) {
        for (var reader = new ByteReader(page.message()); scanning && reader.hasRemaining(); ) {
            for (byte[] encoded : readEdits(reader).entries()) {
                Entry entry = Entry.readFrom(new ByteReader(encoded));
                if (entry.timeMillis() < startMillis) {
                    recordOrigins(Entry.hashAuthor(encoded), DeltaCodec.decode(entry.delta()), chargeJob);
                    lastSeq++;
                }
                if (entry.timeMillis() >= startMillis || lastSeq == headSeq) {
                    finishScan();
                    return;
                }
            }
        }
    }

    EntryCache.Page maskPage(EntryCache.Page page) {
        var output = new ByteWriter(page.message().length);
        for (var reader = new ByteReader(page.message()); reader.hasRemaining(); ) {
            ServerMessage.Edits edits = readEdits(reader);
            List<byte[]> entries = new ArrayList<>(edits.entries().size());
            for (byte[] encoded : edits.entries()) {
                entries.add(edits.firstSeq() + entries.size() <= lastSeq ? maskEntry(encoded) : encoded);
            }
            output.writeRaw(new ServerMessage.Edits(edits.firstSeq(), entries).toBytes());
        }
        return new EntryCache.Page(output.toByteArray(), page.lastSeq());
    }

    private void recordOrigins(long author, Delta delta, Runnable chargeJob) {
        int index = 0;
        for (Component component : delta.getComponents()) {
            chargeJob.run();
            if (component.isDelete()) {
                origins.deleteRange(index, component.length());
                continue;
            }
            ValueDigests values = ValueDigests.fromAttributes(component.attributes());
            if (component.isInsert()) {
                origins.insertRun(index, allocateOrigins(author, component.length()), component.length(), values);
            } else if (!component.attributes().isEmpty()) {
                origins.formatRange(index, component.length(), values);
            }
            index += component.length();
        }
    }

    private void finishScan() {
        scanning = false;
        nextOriginByAuthor.clear();
        // Runs share their values, so each set is visited once.
        Set<ValueDigests> visitedValues = Collections.newSetFromMap(new IdentityHashMap<>());
        origins.forEachRun(run -> {
            visibleRanges.put(run.origin, run.origin + run.length);
            if (visitedValues.add(run.values)) {
                run.values.digestsByKey().forEach((key, digest) -> visibleValues.add(Map.entry(key, digest)));
            }
        });
    }

    /** Both passes get the same origins, because they see the same inserts in the same order. */
    private long allocateOrigins(long author, int length) {
        long origin = nextOriginByAuthor.getOrDefault(author, (long) nextOriginByAuthor.size() << AUTHOR_SHIFT);
        nextOriginByAuthor.put(author, origin + length);
        return origin;
    }

    private byte[] maskEntry(byte[] encoded) {
        Entry entry = Entry.readFrom(new ByteReader(encoded));
        long author = Entry.hashAuthor(encoded);
        DeltaBuilder masked = Delta.builder();
        for (Component component : DeltaCodec.decode(entry.delta()).getComponents()) {
            if (component.isInsert()) {
                appendInsert(masked, component, allocateOrigins(author, component.length()));
            } else if (component.isRetain()) {
                masked.retain(component.length(), maskValues(component, visibleValues));
            } else {
                masked.delete(component.length());
            }
        }
        if (entry.user().equals(user)) {
            return encoded;
        }
        byte[] delta = DeltaCodec.encode(masked.build());
        return (hidesAuthors ? new Entry(Author.HIDDEN_USER, HIDDEN_CLIENT_ID, 0, 0, delta) : entry.withDelta(delta))
                .toBytes();
    }

    /** A placeholder has no attributes but {@link #LINE_STRUCTURE_KEYS}. */
    private void appendInsert(DeltaBuilder masked, Component insert, long origin) {
        String text = insert.text();
        Attributes attributes = maskValues(insert, visibleValues);
        for (int start = 0, end; start < text.length(); start = end) {
            Map.Entry<Long, Long> range = visibleRanges.floorEntry(origin + start);
            if (range != null && range.getValue() > origin + start) {
                end = (int) Math.min(text.length(), range.getValue() - origin);
                masked.insert(text.substring(start, end), attributes);
            } else {
                Long nextOrigin = visibleRanges.higherKey(origin + start);
                end = nextOrigin == null ? text.length() : (int) Math.min(text.length(), nextOrigin - origin);
                masked.insert(createPlaceholders(text, start, end), maskValues(insert, Set.of()));
            }
        }
    }

    /** An insert omits each value that {@code permittedValues} lacks, and a retain has null for it. */
    private static Attributes maskValues(Component component, Set<Map.Entry<String, Object>> permittedValues) {
        Attributes[] masked = {component.attributes()};
        component.attributes().forEach((key, value) -> {
            if (value != null
                    && !LINE_STRUCTURE_KEYS.contains(key)
                    && !permittedValues.contains(Map.entry(key, ValueDigests.computeDigest(value)))) {
                masked[0] = component.isInsert() ? masked[0].without(key) : masked[0].with(key, null);
            }
        });
        return masked[0];
    }

    /** Newlines stay, because only they may get line attributes. */
    private static String createPlaceholders(String text, int start, int end) {
        var masked = new StringBuilder(end - start);
        while (start + masked.length() < end) {
            char unit = text.charAt(start + masked.length());
            if (Character.isHighSurrogate(unit)) {
                masked.appendCodePoint(MASKED_CODE_POINT);
            } else {
                masked.append(unit == '\n' ? unit : MASKED_CHARACTER);
            }
        }
        return masked.toString();
    }

    private static ServerMessage.Edits readEdits(ByteReader message) {
        return (ServerMessage.Edits) Objects.requireNonNull(ServerMessage.readFrom(message));
    }
}
