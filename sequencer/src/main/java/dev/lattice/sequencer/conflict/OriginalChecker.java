package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Document;
import dev.lattice.ot.FormatGaps;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.LineEdits;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.BatchReplay.Batch;
import dev.lattice.sequencer.conflict.LineFormatComparison.Range;
import dev.lattice.sequencer.conflict.WordComparison.Finding;
import dev.lattice.store.ClientRecord;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.PendingCheck;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Checks the originals of one document, one at a time, on any thread. Its methods block. */
public final class OriginalChecker {
    /** A document stores no more, so neither does one check. */
    static final int MAX_WORDING_BYTES = 1 << 20;

    /** An edit of an original can have two bytes, and is two objects. */
    private static final int HEAP_BYTES_PER_ORIGINAL_BYTE = 24;

    private static final long MAX_CONFLICT_ID = 1_000_000_000_000_000_000L;

    /**
     * The marks are each in the version after their batch. An original that fails verification is ignored.
     *
     * @param undoMarks the ended marks of each {@link SharedDeletion}, which have their own quota
     * @param deadlineMillis see {@link WordComparison#getDeadlineMillis}
     */
    public record Result(List<StoredMark> marks, List<StoredMark> undoMarks, int ignoredCount, long deadlineMillis) {}

    private final BaseVersions bases = new BaseVersions();

    /** Returns a mark over the whole of the version that {@code check} is logged in, for a check that cannot be made. */
    static StoredMark createUncheckedMark(PendingCheck check, long idSeed) {
        return StoredMark.withoutText(new Conflict(
                createId(new SplittableRandom(idSeed)),
                check.seq(),
                0,
                Schema.MAX_DOCUMENT_LENGTH,
                List.of(check.client().user()),
                List.of()));
    }

    public Result checkOriginals(DocumentReader reader, PendingCheck check, long idSeed, CostMeter meter) {
        var random = new SplittableRandom(idSeed);
        List<StoredMark> marks = new ArrayList<>();
        List<StoredMark> undoMarks = new ArrayList<>();
        int ignoredCount = 0;
        long deadlineMillis = 0;
        try {
            byte[] encoded = check.originals().encoded();
            meter.addBytes((long) HEAP_BYTES_PER_ORIGINAL_BYTE * encoded.length);
            long heldBytes = meter.getByteCount();
            boolean isProvisional = false;
            boolean isEditChecked = false;
            boolean isSkipped = false;
            for (var originals = new ByteReader(encoded); originals.hasRemaining(); ) {
                if (marks.size() > MarkTable.MAX_OPEN_COUNT) {
                    marks.add(createUncheckedMark(check, random.nextLong()));
                    break;
                }
                int separatorCount = 0;
                while (originals.hasRemaining() && Originals.skipSeparator(originals)) {
                    separatorCount++;
                }
                if (separatorCount > 0) {
                    // The client's next edit carries an original too, unless that client has seen the merge.
                    isSkipped = isEditChecked
                            || (separatorCount == 1 && (isProvisional ? isSkipped : hasLaterEdit(reader, check)));
                    isProvisional = true;
                }
                Optional<Original> original = readOriginal(originals);
                boolean checksLineFormats = Originals.skipLineFormatRequest(originals);
                int earlierMarkCount = marks.size();
                if (isSkipped || (original.isPresent() && original.get().edits().isEmpty())) {
                    continue;
                }
                Batch batch = original.isEmpty()
                        ? null
                        : replayBatch(reader, check, original.get(), isProvisional, meter)
                                .orElse(null);
                isEditChecked |= batch != null && batch.lastSeq() == check.seq();
                if (batch == null) {
                    ignoredCount++;
                } else if (WordComparison.hasNearChanges(batch)) {
                    boolean isRestricted = batch.baseSeq() < check.originals().firstReadableSeq();
                    var comparison = new WordComparison(
                            batch, bases.readVersion(reader, batch.baseSeq(), meter), isRestricted, meter);
                    for (Finding finding :
                            limitFindings(comparison.findConflicts(reader, /* isTimely= */ separatorCount > 1))) {
                        marks.add(createMark(
                                createId(random),
                                batch,
                                finding,
                                isRestricted,
                                isProvisional,
                                countWordingBytes(marks)));
                    }
                    marks.addAll(comparison.listLaterMarks(() -> createId(random)));
                    comparison.getSharedDeletions().stream()
                            .limit(SharedDeletion.MAX_COUNT - undoMarks.size())
                            .forEach(deletion -> undoMarks.add(
                                    deletion.createMark(SharedDeletion.createId(random), batch.lastSeq())));
                    deadlineMillis = Math.max(deadlineMillis, comparison.getDeadlineMillis());
                }
                if (batch != null
                        && checksLineFormats
                        && (LineEdits.mayMisplaceFormat(batch.mine(), batch.theirs())
                                || LineEdits.mayDisplaceAppend(batch.mine(), batch.theirs()))) {
                    marks.addAll(markRanges(
                            findWrongLines(reader, batch, meter),
                            batch,
                            marks.subList(earlierMarkCount, marks.size()),
                            random));
                }
                if (batch != null && FormatGaps.hasGap(batch.mine(), batch.theirs())) {
                    var formats = new FormatComparison(
                            batch,
                            bases.readVersion(reader, batch.baseSeq(), meter),
                            batch.baseSeq() < check.originals().firstReadableSeq(),
                            meter);
                    marks.addAll(markRanges(
                            formats.listRanges(), batch, marks.subList(earlierMarkCount, marks.size()), random));
                    formats.findCutSeqs(reader, batch)
                            .forEach((text, cutSeq) -> marks.add(createCutMark(createId(random), batch, text, cutSeq)));
                    formats.findShortCuts(reader, batch)
                            .forEach(cut -> marks.add(cut.createMark(
                                    createId(random), List.of(batch.client().user()), batch.lastSeq())));
                }
                meter.releaseBytes(meter.getByteCount() - heldBytes);
            }
        } catch (CostMeter.TooCostlyException exception) {
            marks.add(createUncheckedMark(check, random.nextLong()));
        }
        return new Result(marks, undoMarks, ignoredCount, deadlineMillis);
    }

    private List<Range> findWrongLines(DocumentReader reader, Batch batch, CostMeter meter) {
        Document base = bases.readVersion(reader, batch.baseSeq(), meter);
        meter.addCost(reader.estimateLoadBytes());
        Document merged = reader.readLaterContent(batch.lastSeq(), new DocumentVersion(batch.baseSeq(), base));
        return new LineFormatComparison(batch, base, merged, meter).findWrongLines();
    }

    /** Returns an ended mark, which opens where {@code text}, which entry {@code cutSeq} deleted, is pasted. */
    private static StoredMark createCutMark(long id, Batch batch, String text, long cutSeq) {
        var conflict =
                new Conflict(id, batch.lastSeq(), 0, 0, List.of(batch.client().user()), List.of());
        return new StoredMark(conflict, false, false, null, text)
                .withDetails(new StoredMark.Details(1, false, false, cutSeq, null));
    }

    /** Omits the ranges that one of {@code wordMarks} covers. */
    private static List<StoredMark> markRanges(
            List<Range> allRanges, Batch batch, List<StoredMark> wordMarks, SplittableRandom random) {
        List<Range> ranges = allRanges.stream()
                .filter(range -> wordMarks.stream()
                        .noneMatch(mark -> mark.isOpen()
                                && mark.conflict().start() <= range.start()
                                && range.end() <= mark.conflict().end()))
                .toList();
        if (ranges.size() > MarkTable.MAX_OPEN_COUNT) {
            ranges = List.of(new Range(
                    ranges.get(0).start(), ranges.get(ranges.size() - 1).end()));
        }
        return ranges.stream()
                .map(range -> StoredMark.withoutText(new Conflict(
                        createId(random),
                        batch.lastSeq(),
                        range.start(),
                        range.end(),
                        List.of(batch.client().user()),
                        List.of())))
                .toList();
    }

    private static boolean hasLaterEdit(DocumentReader reader, PendingCheck check) {
        ClientRecord unapplied = reader.readOverlayClients().get(check.client());
        return (unapplied == null ? reader.readStoredClient(check.client()) : unapplied).lastSeq() > check.seq();
    }

    private static Optional<Original> readOriginal(ByteReader originals) {
        try {
            return Optional.of(Original.readFrom(originals));
        } catch (MalformedDataException exception) {
            originals.skipBytes(originals.getRemainingBytes());
            return Optional.empty();
        }
    }

    private static Optional<Batch> replayBatch(
            DocumentReader reader, PendingCheck check, Original original, boolean isProvisional, CostMeter meter) {
        BatchReplay replay;
        try {
            replay = new BatchReplay(check.client(), original, meter);
        } catch (MalformedDataException | InvalidDeltaException exception) {
            return Optional.empty();
        }
        return replay.replayEntries(reader, check.seq(), isProvisional);
    }

    /** Joins the findings for which a document has no marks into one. */
    private static List<Finding> limitFindings(List<Finding> allFindings) {
        List<Finding> findings = allFindings.size() <= MarkTable.MAX_OPEN_COUNT
                ? allFindings
                : allFindings.stream().filter(Finding::isOpen).toList();
        if (findings.size() <= MarkTable.MAX_OPEN_COUNT) {
            return findings;
        }
        List<Finding> kept = new ArrayList<>(findings.subList(0, MarkTable.MAX_OPEN_COUNT));
        List<Finding> rest = findings.subList(kept.size(), findings.size());
        kept.add(new Finding(
                rest.stream().mapToInt(Finding::start).min().orElseThrow(),
                rest.stream().mapToInt(Finding::end).max().orElseThrow(),
                null,
                rest.get(0).users(),
                List.of(),
                true,
                0,
                List.of(),
                Long.MAX_VALUE));
        return kept;
    }

    private static StoredMark createMark(
            long id, Batch batch, Finding finding, boolean isRestricted, boolean isProvisional, long usedWordingBytes) {
        String text = finding.text();
        boolean hasWordings = usedWordingBytes <= MAX_WORDING_BYTES;
        var conflict = new Conflict(
                id,
                batch.lastSeq(),
                finding.start(),
                finding.end(),
                finding.users(),
                finding.wordings().stream()
                        .filter(wording -> hasWordings)
                        .map(wording -> new Conflict.Wording(wording.user(), DeltaCodec.encode(wording.content())))
                        .toList());
        // A user who arrived after the deletion must get no mark for a guess at the text.
        long endedSeq = finding.isOpen() ? batch.lastSeq() : Math.min(batch.lastSeq(), finding.firstDeletionSeq());
        return new StoredMark(conflict, isRestricted, finding.isOpen(), finding.isOpen() ? text : null, text)
                .withDetails(new StoredMark.Details(finding.readerCount(), isProvisional, false, endedSeq, null)
                        .withSentenceEnds(finding.sentenceEnds()));
    }

    private static long countWordingBytes(List<StoredMark> marks) {
        return marks.stream()
                .mapToLong(mark -> mark.conflict().countWordingBytes())
                .sum();
    }

    static long createId(SplittableRandom random) {
        return random.nextLong(1, MAX_CONFLICT_ID);
    }
}
