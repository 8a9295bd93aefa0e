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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hides from one reader the text and the links that others added and removed before its token was issued, or before its {@code historyFrom}. Placeholders
 * keep every length, so the reader transforms its unsaved edits as the owner does, and the masked entries themselves
 * remove every placeholder. The caller passes the missed pages in order to {@link #scanPage} while {@link #isScanning},
 * and then again to {@link #maskPage}.
 */
final class EntryMask {
    private static final String LINK_KEY = "link";
    private static final String MASKED_LINK = "https://deleted.invalid/";
    /** The attributes of objects and newlines whose values are a user's content. */
    private static final List<String> CONTENT_KEYS = List.of("image", "alt", "noteMark", "list");

    private static final char MASKED_CHARACTER = '*';
    /** Replaces a surrogate pair, so that no edit of the reader can split the original. */
    private static final int MASKED_CODE_POINT = 0x1F7B6;

    /** A run of {@link #origins} and its node in {@link #visibleRanges}. */
    private static final int BYTES_PER_RUN = 144;

    private static final int AUTHOR_SHIFT = 40;

    private final String user;
    private final long startMillis;
    private final long headSeq;
    private final TextOrigins origins = new TextOrigins();
    /** Each author numbers its inserted characters, so that one run holds its typing although others type meanwhile. */
    private final Map<Long, Long> nextOriginByAuthor = new HashMap<>();
    /** The start and end of the origins that remain in version {@link #lastSeq}. */
    private final TreeMap<Long, Long> visibleRanges = new TreeMap<>();

    private final Set<String> visibleLinks = new HashSet<>();
    private final SuggestedLinks suggestedLinks = new SuggestedLinks();
    private long lastSeq;
    private long linkBytes;
    private boolean scanning = true;

    /** Masks the entries through {@code headSeq} that precede {@code startMillis}. */
    EntryMask(String user, long startMillis, long afterSeq, long headSeq) {
        this.user = user;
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
                ? new EntryMask(grant.user(), startMillis, afterSeq, lastMaskedSeq)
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
        return (origins.getCreatedRunCount() + suggestedLinks.getCreatedRunCount()) * BYTES_PER_RUN + linkBytes;
    }

    /** {@code page} must follow {@link #getLastSeq}. */
    void scanPage(EntryCache.Page page) {
        for (var reader = new ByteReader(page.message()); scanning && reader.hasRemaining(); ) {
            for (byte[] encoded : readEdits(reader).entries()) {
                Entry entry = Entry.readFrom(new ByteReader(encoded));
                if (entry.timeMillis() < startMillis) {
                    recordOrigins(Entry.hashAuthor(encoded), DeltaCodec.decode(entry.delta()));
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

    private void recordOrigins(long author, Delta delta) {
        suggestedLinks.recordEdit(delta);
        int index = 0;
        for (Component component : delta.getComponents()) {
            String link = findLink(component.attributes());
            linkBytes += link == null ? 0 : 2L * link.length();
            if (component.isDelete()) {
                origins.deleteRange(index, component.length());
                continue;
            }
            if (component.isInsert()) {
                origins.insertRun(index, allocateOrigins(author, component.length()), component.length(), link);
            } else if (!component.attributes().isEmpty()
                    && component.attributes().toMap().containsKey(LINK_KEY)) {
                origins.setLink(index, component.length(), link);
            }
            index += component.length();
        }
    }

    private void finishScan() {
        scanning = false;
        nextOriginByAuthor.clear();
        suggestedLinks.visitRemainingLinks(visibleLinks::add);
        origins.forEachRun(run -> {
            visibleRanges.put(run.origin, run.origin + run.length);
            if (run.link != null) {
                visibleLinks.add(run.link);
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
            Attributes attributes = suggestedLinks.maskMarks(
                    maskLink(component.attributes()), link -> visibleLinks.contains(link) ? link : MASKED_LINK);
            if (component.isInsert()) {
                long origin = allocateOrigins(author, component.length());
                appendInsert(masked, maskText(component.text(), origin), origin, attributes);
            } else if (component.isRetain()) {
                masked.retain(component.length(), attributes);
            } else {
                masked.delete(component.length());
            }
        }
        return entry.user().equals(user)
                ? encoded
                : entry.withDelta(DeltaCodec.encode(masked.build())).toBytes();
    }

    /** Omits the {@link #CONTENT_KEYS} of each character that does not remain. */
    private void appendInsert(DeltaBuilder masked, String text, long origin, Attributes attributes) {
        if (attributes.isEmpty() || CONTENT_KEYS.stream().noneMatch(attributes::hasValue)) {
            masked.insert(text, attributes);
            return;
        }
        Attributes reduced = Attributes.NONE;
        for (var entry : attributes.toMap().entrySet()) {
            reduced = CONTENT_KEYS.contains(entry.getKey()) ? reduced : reduced.with(entry.getKey(), entry.getValue());
        }
        for (int index = 0; index < text.length(); index++) {
            Map.Entry<Long, Long> range = visibleRanges.floorEntry(origin + index);
            boolean isVisible = range != null && range.getValue() > origin + index;
            masked.insert(text.substring(index, index + 1), isVisible ? attributes : reduced);
        }
    }

    private String maskText(String text, long origin) {
        var masked = new StringBuilder(text.length());
        while (masked.length() < text.length()) {
            int start = masked.length();
            Map.Entry<Long, Long> range = visibleRanges.floorEntry(origin + start);
            if (range != null && range.getValue() > origin + start) {
                masked.append(text, start, (int) Math.min(text.length(), range.getValue() - origin));
            } else {
                Long nextOrigin = visibleRanges.higherKey(origin + start);
                appendPlaceholders(
                        masked,
                        text,
                        nextOrigin == null ? text.length() : (int) Math.min(text.length(), nextOrigin - origin));
            }
        }
        return masked.toString();
    }

    /** Newlines stay, because only they may have line attributes. */
    private static void appendPlaceholders(StringBuilder masked, String text, int end) {
        while (masked.length() < end) {
            char unit = text.charAt(masked.length());
            if (Character.isHighSurrogate(unit)) {
                masked.appendCodePoint(MASKED_CODE_POINT);
            } else {
                masked.append(unit == '\n' ? unit : MASKED_CHARACTER);
            }
        }
    }

    private Attributes maskLink(Attributes attributes) {
        String link = findLink(attributes);
        return link == null || visibleLinks.contains(link) ? attributes : attributes.with(LINK_KEY, MASKED_LINK);
    }

    private static @Nullable String findLink(Attributes attributes) {
        return attributes.isEmpty() ? null : (String) attributes.toMap().get(LINK_KEY);
    }

    private static ServerMessage.Edits readEdits(ByteReader message) {
        return (ServerMessage.Edits) Objects.requireNonNull(ServerMessage.readFrom(message));
    }
}
