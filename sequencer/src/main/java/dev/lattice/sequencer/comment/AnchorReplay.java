package dev.lattice.sequencer.comment;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.comment.Hunks.Hunk;
import dev.lattice.store.DocumentReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One pass of the log over anchors. An entry costs its own size, and the anchors that it touches. */
final class AnchorReplay {
    /** A shorter text means something else at another position. */
    private static final int MIN_MOVED_QUOTE_LENGTH = 12;

    /** No quote has a lone surrogate. */
    private static final String UNMATCHED_CHARACTER = "\uD800";

    private final DocumentReader reader;
    private final WorkSlice slice;
    private final Supplier<QuoteIndex> getQuoteIndex;
    private final AnchorTree tree;

    /** Those whose version the replay has yet to reach, earliest first. */
    private final ArrayDeque<Anchor> inactiveAnchors;

    private final NavigableMap<Long, List<Anchor>> anchorsByDeletionSeq = new TreeMap<>();

    /** Has every empty anchor, and may have others. */
    private final Map<String, Set<Anchor>> emptyAnchorsByQuote = new HashMap<>();

    private long replayedSeq;

    /** {@code anchors} must not be empty. */
    AnchorReplay(
            DocumentReader reader, WorkSlice slice, Collection<Anchor> anchors, Supplier<QuoteIndex> getQuoteIndex) {
        this.reader = reader;
        this.slice = slice;
        this.getQuoteIndex = getQuoteIndex;
        tree = new AnchorTree(anchors);
        inactiveAnchors = anchors.stream()
                .sorted(Comparator.comparingLong(anchor -> anchor.seq))
                .collect(Collectors.toCollection(ArrayDeque::new));
        replayedSeq = inactiveAnchors.element().seq;
    }

    /** Replays through {@code lastSeq}, or until the slice is used up, and returns the last replayed entry. There is at least one. */
    long replayEntries(long lastSeq) {
        reader.visitEdits(replayedSeq, lastSeq, (seq, entry, provenance) -> {
            while (!inactiveAnchors.isEmpty() && inactiveAnchors.element().seq < seq) {
                tree.updateAnchor(inactiveAnchors.remove(), anchor -> indexLosses(anchor, 0));
            }
            long previousVisitCount = tree.getVisitCount();
            applyEntry(seq, entry, provenance);
            slice.addCost(WorkSlice.estimateEntryCost(entry) + tree.getVisitCount() - previousVisitCount);
            replayedSeq = seq;
            return !slice.isUsedUp();
        });
        tree.flushShifts();
        return replayedSeq;
    }

    private void applyEntry(long seq, Entry entry, Provenance provenance) {
        Delta edit = DeltaCodec.decode(entry.delta());
        var hunks = new Hunks(edit);
        List<Anchor> touchedAnchors = new ArrayList<>(0);
        KeptCopies keptCopies = findKeptCopies(seq, entry, provenance, hunks);
        List<Runnable> moves = new ArrayList<>(0);
        tree.applyHunks(hunks, anchor -> {
            if (keptCopies != null) {
                int start = anchor.start;
                int end = anchor.end;
                moves.add(
                        () -> tree.updateAnchor(anchor, located -> keptCopies.restoreAnchor(located, seq, start, end)));
            }
            anchor.applyHunks(seq, entry, hunks);
            indexLosses(anchor, seq);
            touchedAnchors.add(anchor);
        });
        moves.forEach(Runnable::run);
        if (edit.getInsertedLength() == 0
                || anchorsByDeletionSeq.isEmpty()
                || !AnchorTracker.mayReturnText(provenance)) {
            return;
        }
        Declaration declaration = Declaration.decode(provenance.declaration());
        followSources(seq, entry, edit, hunks, declaration.references().sources());
        if (declaration.isOpaque() && !emptyAnchorsByQuote.isEmpty()) {
            var search = new QuoteSearch(seq, entry, edit, hunks, declaration.firstReadableSeq());
            touchedAnchors.forEach(search::followShortQuote);
            search.followLongQuotes();
        }
        RestoreClientId.parseClientId(entry.clientId()).ifPresent(restore -> followRestore(seq, restore, hunks));
    }

    /** Returns null unless the entry is a repair that names the copies that it keeps. One of release 0.5.0 names none. */
    private @Nullable KeptCopies findKeptCopies(long seq, Entry entry, Provenance provenance, Hunks hunks) {
        if (!Limits.isRepairClientId(entry.clientId()) || !AnchorTracker.mayReturnText(provenance)) {
            return null;
        }
        Declaration declaration = Declaration.decode(provenance.declaration());
        return declaration.references().lostFormats().isEmpty()
                ? null
                : new KeptCopies(reader, slice, seq, hunks, declaration);
    }

    /** Indexes the deletions of {@code anchor} from {@code firstSeq} on. */
    private void indexLosses(Anchor anchor, long firstSeq) {
        for (int index = anchor.deletions.size() - 1;
                index >= 0 && anchor.deletions.get(index).seq() >= firstSeq;
                index--) {
            anchorsByDeletionSeq
                    .computeIfAbsent(anchor.deletions.get(index).seq(), seq -> new ArrayList<>(1))
                    .add(anchor);
        }
        if (anchor.isEmpty()) {
            emptyAnchorsByQuote
                    .computeIfAbsent(anchor.quote, quote -> new LinkedHashSet<>(2))
                    .add(anchor);
        }
    }

    private void followSources(long seq, Entry entry, Delta edit, Hunks hunks, List<Declaration.Source> sources) {
        if (sources.isEmpty()) {
            return;
        }
        var returned = new ReturnedText(reader, slice, seq, entry, sources, anchorsByDeletionSeq.lastKey());
        Set<Anchor> anchors = new LinkedHashSet<>();
        returned.listDeletionSeqs()
                .forEach(deletionSeq -> anchors.addAll(anchorsByDeletionSeq.getOrDefault(deletionSeq, List.of())));
        String insertedText = edit.getInsertedText();
        anchors.forEach(anchor -> tree.updateAnchor(anchor, located -> {
            returned.restoreAnchor(located, seq, hunks);
            located.confirmReturnedQuote(entry.user(), hunks, insertedText);
        }));
    }

    /** Needs no quote, so it also serves a user who may not read the version on which a thread was started. */
    private void followRestore(long seq, RestoreClientId restore, Hunks hunks) {
        if (restore.baseSeq() == seq - 1) {
            for (Anchor anchor : anchorsByDeletionSeq.getOrDefault(restore.seq() + 1, List.of())) {
                tree.updateAnchor(anchor, located -> located.restoreRange(seq, restore.seq(), hunks));
            }
        }
    }

    /** Finds the text of empty ranges in an edit that declares no sources, such as a restore. A quote must occur exactly once. */
    private final class QuoteSearch {
        private final long seq;
        private final String user;
        private final Hunks hunks;
        private final long firstReadableSeq;
        private final long insertedSeq;
        private final String inserted;
        private final Map<Hunk, Map<String, Integer>> offsetsByHunk = new HashMap<>();

        QuoteSearch(long seq, Entry entry, Delta edit, Hunks hunks, long firstReadableSeq) {
            this.seq = seq;
            this.user = entry.user();
            this.hunks = hunks;
            this.firstReadableSeq = firstReadableSeq;
            insertedSeq = RestoreClientId.parseClientId(entry.clientId())
                    .map(RestoreClientId::seq)
                    .orElse(seq);
            inserted = RestoreClientId.isRestore(entry.clientId()) ? edit.getInsertedText() : omitSuggestedText(edit);
        }

        /** A short quote must be in the hunk beside its range. */
        void followShortQuote(Anchor touched) {
            if (touched.quote.length() < MIN_MOVED_QUOTE_LENGTH
                    && touched.mayCompareQuote(user, firstReadableSeq, insertedSeq)) {
                tree.updateAnchor(touched, anchor -> {
                    Hunk adjacent = hunks.findHunkAtResult(anchor.start);
                    Integer offset = adjacent == null
                            ? null
                            : offsetsByHunk
                                    .computeIfAbsent(
                                            adjacent, hunk -> findQuotes(hunk.insertOffset(), hunk.insertedLength()))
                                    .get(anchor.quote);
                    if (offset != null) {
                        returnQuote(anchor, offset);
                    }
                });
            }
        }

        void followLongQuotes() {
            if (inserted.length() < MIN_MOVED_QUOTE_LENGTH) {
                return;
            }
            findQuotes(0, inserted.length()).forEach((quote, offset) -> {
                if (quote.length() >= MIN_MOVED_QUOTE_LENGTH) {
                    for (Anchor anchor : emptyAnchorsByQuote.getOrDefault(quote, Set.of())) {
                        slice.addCost(1);
                        if (anchor.mayCompareQuote(user, firstReadableSeq, insertedSeq)) {
                            tree.updateAnchor(anchor, located -> returnQuote(located, offset));
                        }
                    }
                }
            });
        }

        private Map<String, Integer> findQuotes(int offset, int length) {
            slice.addCost(length);
            return getQuoteIndex.get().findUniqueQuotes(inserted, offset, offset + length);
        }

        private void returnQuote(Anchor anchor, int offset) {
            anchor.addReturnedQuote(seq, Objects.requireNonNull(hunks.findInsertion(offset)), offset);
        }

        /** An editor who imports a returned draft inserts the other side's words, which may be guesses. */
        private static String omitSuggestedText(Delta edit) {
            var text = new StringBuilder(edit.getInsertedLength());
            for (Component component : edit.getComponents()) {
                if (component.isInsert()) {
                    text.append(
                            component.attributes().getValue(SuggestionMark.INSERTION_KEY) == null
                                    ? component.text()
                                    : UNMATCHED_CHARACTER.repeat(component.length()));
                }
            }
            return text.toString();
        }
    }
}
