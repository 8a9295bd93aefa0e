package dev.lattice.history;

import static dev.lattice.history.ChangeList.NO_AUTHOR;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.history.Author;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.DocumentReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Feeds stored entries to an {@link Attribution}, each with its declared sources, and each restore with the history that its text had in its source version.
 * Through release 0.3.0 any client could choose a restore's ID, so an entry counts as a restore only if its delta is one.
 */
final class HistoryReplay {
    private static final int RESTORE_BYTES = 256;

    /** The part of the cost limit for the entries before the compared versions. */
    private static final double EARLIER_COST_FRACTION = 0.75;

    /** A version that later restores refer to. */
    private static final class SavedVersion {
        int referenceCount;
        long byteCount;

        @Nullable
        Document content;

        List<Span> spans = List.of();
        List<Span> deleters = List.of();

        Document getContent() {
            return Objects.requireNonNull(content);
        }
    }

    private final DocumentReader reader;
    private final Authors authors;
    /** The first version whose later entries may be read. */
    private final long firstSeq;

    private final CostMeter meter;
    private final Map<Long, RestoreClientId> restoresBySeq = new HashMap<>();
    private final TreeMap<Long, SavedVersion> versionsBySeq = new TreeMap<>();
    private WordEditors wordEditors;

    HistoryReplay(DocumentReader reader, Authors authors, long firstSeq, CostMeter meter) {
        this.firstSeq = firstSeq;
        this.reader = reader;
        this.authors = authors;
        this.meter = meter;
        wordEditors = new WordEditors(meter);
    }

    Attribution replayEdits(long fromSeq, long toSeq, Document earlier) {
        DeclaredSources sources = scanEntries(fromSeq, toSeq, firstSeq);
        // The authors of a source version before fromSeq are in the entries since firstSeq.
        Long lastEarlierSeq = versionsBySeq.lowerKey(fromSeq);
        if (lastEarlierSeq != null
                && !meter.tryOptionalStep(EARLIER_COST_FRACTION, () -> replayFromFirstVersion(lastEarlierSeq))) {
            // Closer versions would cost as much, so the restores of those versions count as ordinary edits.
            restoresBySeq.clear();
            versionsBySeq.clear();
            wordEditors = new WordEditors(meter);
            sources.releaseMemory();
            sources = scanEntries(fromSeq, toSeq, fromSeq);
        }
        authors.markComparisonStart();
        return replayRange(fromSeq, toSeq, earlier, NO_AUTHOR, sources);
    }

    private void replayFromFirstVersion(long toSeq) {
        DeclaredSources sources = scanEntries(firstSeq, toSeq, firstSeq);
        int writer = authors.registerUser(
                firstSeq == 1 ? reader.readFirstEntry().header().user() : Author.HIDDEN_USER);
        replayRange(firstSeq, toSeq, reader.readContent(firstSeq), writer, sources)
                .releaseMemory();
    }

    /** Records the restores of versions from {@code minSourceSeq}, and returns the sources that the entries declare. */
    private DeclaredSources scanEntries(long fromSeq, long toSeq, long minSourceSeq) {
        var sources = new DeclaredSources(meter);
        reader.visitEdits(fromSeq, toSeq, (seq, entry, provenance) -> {
            meter.addScanCost(entry.delta().length + provenance.getByteCount());
            Declaration declaration = provenance.decodeDeclaration();
            if (declaration != null && !declaration.isOpaque()) {
                sources.addDeclaration(seq, entry, declaration);
            }
            RestoreClientId.parseClientId(entry.clientId())
                    .filter(id -> minSourceSeq <= id.seq() && id.seq() < id.baseSeq() && id.baseSeq() < seq)
                    .ifPresent(id -> {
                        meter.addBytes(RESTORE_BYTES);
                        restoresBySeq.put(seq, id);
                        for (long requiredSeq : listRequiredSeqs(seq, id)) {
                            versionsBySeq.computeIfAbsent(requiredSeq, key -> new SavedVersion()).referenceCount++;
                        }
                    });
            return true;
        });
        return sources;
    }

    private static List<Long> listRequiredSeqs(long seq, RestoreClientId id) {
        return id.baseSeq() == seq - 1 ? List.of(id.seq()) : List.of(id.seq(), id.baseSeq());
    }

    /** The first version's text is {@code writer}'s, or nobody's for {@link ChangeList#NO_AUTHOR}. */
    private Attribution replayRange(
            long fromSeq, long toSeq, Document firstVersion, int writer, DeclaredSources sources) {
        var attribution = new Attribution(authors, wordEditors, firstVersion, writer, meter);
        saveVersion(fromSeq, attribution);
        sources.captureVersion(fromSeq, attribution);
        reader.visitEdits(fromSeq, toSeq, (seq, entry, provenance) -> {
            Declaration declaration = provenance.decodeDeclaration();
            int author = authors.registerUser(entry.user());
            if (sources.hasUser(entry.user())) {
                attribution.trackDeletions(author);
            }
            Delta edit = DeltaCodec.decode(entry.delta());
            RestoreClientId id = restoresBySeq.remove(seq);
            attribution.applyEdit(
                    edit,
                    author,
                    id == null ? null : verifyRestore(seq, id, edit, attribution.getContent(), id.seq() < fromSeq),
                    declaration == null || declaration.isOpaque() ? null : sources.getSources(seq));
            sources.releaseSources(seq);
            sources.captureVersion(seq, attribution);
            sources.captureInserts(entry, edit, attribution);
            if (id != null) {
                listRequiredSeqs(seq, id).forEach(this::releaseVersion);
            }
            saveVersion(seq, attribution);
            return true;
        });
        sources.releaseMemory();
        return attribution;
    }

    /** Returns null unless {@code edit}, which applies to {@code content}, is the restore that {@code id} names. */
    private @Nullable RestoredVersion verifyRestore(
            long seq, RestoreClientId id, Delta edit, Document content, boolean precedesReplay) {
        SavedVersion source = getVersion(id.seq());
        long initialBytes = meter.getByteCount();
        Delta submitted;
        if (id.baseSeq() == seq - 1) {
            submitted = producesContent(edit, content, source.getContent()) ? edit : null;
        } else {
            submitted = findSubmittedEdit(seq, id, edit);
        }
        RestoredVersion restored = submitted == null
                ? null
                : new RestoredVersion(
                        source.spans,
                        source.deleters,
                        ChangeList.fromEdit(submitted, NO_AUTHOR).invert(),
                        ChangeTracker.composeEdits(reader, id.baseSeq(), seq - 1, meter),
                        precedesReplay);
        meter.releaseBytes(meter.getByteCount() - initialBytes);
        return restored;
    }

    private boolean producesContent(Delta edit, Document content, Document expected) {
        if (content.getLength() + edit.getLengthChange() != expected.getLength()) {
            return false;
        }
        content.applyAccepted(edit);
        return new ContentCursor(content, meter).hasSameContent(new ContentCursor(expected, meter));
    }

    /** Returns the restore that the entries after its base transform into {@code loggedEdit}, or null. */
    private @Nullable Delta findSubmittedEdit(long seq, RestoreClientId id, Delta loggedEdit) {
        var restore = new RestoringEdit(
                getVersion(id.seq()).getContent(), getVersion(id.baseSeq()).getContent(), meter);
        ChangeList edits = ChangeTracker.composeEdits(reader, id.seq(), id.baseSeq(), meter);
        // Through release 0.3.0, a restore inverted the edits and not their net difference.
        for (ChangeList changes : List.of(restore.findNetChanges(edits), edits)) {
            Delta submitted = restore.invertChanges(changes);
            Delta[] transformed = {submitted};
            reader.visitEntries(id.baseSeq(), seq - 1, (entrySeq, entry) -> {
                meter.addScanCost(entry.delta().length);
                meter.addCost(transformed[0].getComponentCount());
                transformed[0] = DeltaCodec.decode(entry.delta()).transformSubmitted(transformed[0], false);
                return true;
            });
            if (transformed[0].equals(loggedEdit)) {
                return submitted;
            }
        }
        return null;
    }

    private SavedVersion getVersion(long seq) {
        return Objects.requireNonNull(versionsBySeq.get(seq));
    }

    private void saveVersion(long seq, Attribution attribution) {
        SavedVersion version = versionsBySeq.get(seq);
        if (version != null) {
            version.byteCount = attribution.estimateVersionBytes();
            meter.addBytes(version.byteCount);
            version.content = attribution.getContent();
            version.spans = attribution.listSpans();
            version.deleters = attribution.listDeleters();
        }
    }

    private void releaseVersion(long seq) {
        SavedVersion version = getVersion(seq);
        if (--version.referenceCount == 0) {
            versionsBySeq.remove(seq);
            meter.releaseBytes(version.byteCount);
        }
    }
}
