package dev.lattice.history;

import dev.lattice.ot.Attributes;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ContentEncoder;
import dev.lattice.protocol.history.Passage;
import dev.lattice.runtime.budget.CostMeter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Encodes the {@link NetDifference} of two versions as passages with authors, merging neighbours of one type and user. */
public final class RedlineWriter {
    /** The format that changes a text's meaning, and therefore names the passage's user if several users formatted it. */
    private static final String PRIMARY_FORMAT = "strike";

    /** The attributes that say what an object is. */
    private static final List<String> OBJECT_KEYS = List.of("ref", "refForm", "footnote", "endnote", "image", "break");

    private static final int RUN_COST = 10;

    private final Authors authors = new Authors();
    private final CostMeter meter;
    private final Span.Cursor laterSpans;
    private final Span.Cursor earlierSpans;
    private final ContentCursor earlierCursor;
    private final ContentCursor laterCursor;
    private final AuthorIndex deleters;
    private final AuthorIndex inserters;
    private final ByteChunks.Builder output = new ByteChunks.Builder();
    private final ContentEncoder content = new ContentEncoder();
    private Passage.Type type = Passage.Type.UNCHANGED;
    private int author = ChangeList.NO_AUTHOR;
    private Map<String, String> formatUsers = Map.of();

    private RedlineWriter(VersionComparison comparison, long firstSeq) {
        Attribution attribution = comparison.attributeEdits(authors, firstSeq);
        List<Span> spans = attribution.listCreditedSpans();
        meter = comparison.getMeter();
        // The lists of changes and authors are no larger than the spans from which they are made.
        meter.addBytes(attribution.getSpanBytes());
        laterSpans = new Span.Cursor(spans);
        earlierCursor = new ContentCursor(comparison.getEarlierContent(), meter);
        laterCursor = new ContentCursor(comparison.getLaterContent(), meter);
        ChunkedText earlierText = earlierCursor.getText();
        ChunkedText laterText = laterCursor.getText();
        List<Span> deleterSpans = attribution.listDeleters();
        earlierSpans = new Span.Cursor(deleterSpans);
        ChangeList edits = NetChanges.listChanges(attribution.getWordEditors(), deleterSpans, spans, laterText);
        var changeAuthors = new ChangeAuthors(earlierText, laterText, edits, spans, authors);
        deleters = changeAuthors.getDeleters();
        inserters = changeAuthors.getInserters();
        List<Hunk> retainedRanges = edits.listRetainedRanges(earlierText.length(), meter);
        List<Hunk> hunks = new ReplacedLines(comparison, earlierText, laterText, changeAuthors)
                .separateLines(NetDifference.findHunks(earlierText, laterText, retainedRanges, meter), retainedRanges);
        int earlierIndex = 0;
        int laterIndex = 0;
        for (Hunk hunk : HunkCleanup.cleanHunks(earlierText, laterText, hunks)) {
            writeEqualText(earlierIndex, laterIndex, hunk.laterStart());
            deleters.visitAuthors(
                    hunk.earlierStart(),
                    hunk.earlierEnd(),
                    (deleter, length) -> writeText(Passage.Type.DELETED, deleter, Map.of(), earlierCursor, length));
            var replaced = new ReplacedFormats(earlierSpans.readSpans(hunk.getEarlierLength()), earlierText);
            inserters.visitAuthors(
                    hunk.laterStart(),
                    hunk.laterEnd(),
                    (inserter, length) -> writeInsertedText(inserter, length, replaced));
            earlierIndex = hunk.earlierEnd();
            laterIndex = hunk.laterEnd();
        }
        writeEqualText(earlierIndex, laterIndex, laterText.length());
        finishPassage();
    }

    /**
     * Returns the encoded passages, or nothing if they exceed {@link Limits#MAX_CONTENT_BYTES}. They do not depend on the entries through
     * {@code firstSeq}, unless that is 1.
     */
    public static Optional<ByteChunks> encodePassages(VersionComparison comparison, long firstSeq) {
        var writer = new RedlineWriter(comparison, firstSeq);
        return writer.isTooLarge() ? Optional.empty() : Optional.of(writer.output.build());
    }

    private void writeEqualText(int earlierStart, int laterStart, int laterEnd) {
        int index = laterStart;
        while (index < laterEnd) {
            int length = Math.min(laterEnd - index, Math.min(earlierCursor.getRunLength(), laterCursor.getRunLength()));
            Attributes change = RestoringEdit.computeChange(earlierCursor.getAttributes(), laterCursor.getAttributes());
            Set<String> changedKeys = change.toMap().keySet();
            boolean replacesObject = !Collections.disjoint(changedKeys, OBJECT_KEYS);
            earlierCursor.skipText(replacesObject ? 0 : length);
            for (Span span : laterSpans.readSpans(length)) {
                List<Span> alignedSpans = earlierSpans.readSpans(span.length());
                if (change.isEmpty()) {
                    writeText(Passage.Type.UNCHANGED, ChangeList.NO_AUTHOR, Map.of(), laterCursor, span.length());
                } else if (replacesObject) {
                    writeReplacedObjects(span, earlierStart + index - laterStart, index, changedKeys);
                } else {
                    writeFormattedText(span, alignedSpans, earlierStart + index - laterStart, index, changedKeys);
                }
                index += span.length();
            }
        }
    }

    /** Another image or another target is other content, although its character is the same. */
    private void writeReplacedObjects(Span span, int earlierIndex, int index, Set<String> keys) {
        AuthorIndex.SpanVisitor writeDeleted =
                (user, length) -> writeText(Passage.Type.DELETED, user, Map.of(), earlierCursor, length);
        AuthorIndex.SpanVisitor writeInserted =
                (user, length) -> writeText(Passage.Type.INSERTED, user, Map.of(), laterCursor, length);
        int changer = OBJECT_KEYS.stream()
                .filter(keys::contains)
                .flatMap(key -> Stream.ofNullable(FormatChange.find(span.formats(), key)))
                .map(FormatChange::author)
                .findFirst()
                .orElse(authors.findRestorer(span));
        if (changer != ChangeList.NO_AUTHOR) {
            writeDeleted.visitSpan(changer, span.length());
            writeInserted.visitSpan(changer, span.length());
            return;
        }
        deleters.visitAuthors(earlierIndex, earlierIndex + span.length(), writeDeleted);
        if (span.writer() == ChangeList.NO_AUTHOR) {
            deleters.visitAuthors(earlierIndex, earlierIndex + span.length(), writeInserted);
        } else {
            inserters.visitAuthors(index, index + span.length(), writeInserted);
        }
    }

    private void writeFormattedText(Span span, List<Span> alignedSpans, int earlierIndex, int index, Set<String> keys) {
        var replaced = new ReplacedFormats(alignedSpans, earlierCursor.getText());
        Map<String, Integer> formatters = findFormatters(span, keys, replaced, laterCursor.getAttributes());
        formatters.keySet().retainAll(keys);
        Integer primary = formatters.get(
                keys.contains(PRIMARY_FORMAT) ? PRIMARY_FORMAT : keys.iterator().next());
        AuthorIndex.SpanVisitor writer = (formatter, length) -> writeText(
                Passage.Type.FORMATTED, formatter, listFormatUsers(formatters, formatter), laterCursor, length);
        if (primary != null) {
            writer.visitSpan(primary, span.length());
        } else if (authors.findRestorer(span) != ChangeList.NO_AUTHOR) {
            writer.visitSpan(span.restorer(), span.length());
        } else if (span.writer() == ChangeList.NO_AUTHOR) {
            // The span has kept its formats, and is aligned with equal text that someone deleted.
            deleters.visitAuthors(earlierIndex, earlierIndex + span.length(), writer);
        } else {
            // Retyping text with other formats changes them too.
            inserters.visitAuthors(index, index + span.length(), writer);
        }
    }

    private void writeInsertedText(int inserter, int length, ReplacedFormats replaced) {
        for (Span span : laterSpans.readSpans(length)) {
            // The characters of a span have had the same changes, but may have been inserted with different formats.
            laterCursor.readText(span.length(), (text, start, end, attributes) -> {
                Set<String> keys = span.formats() == null
                        ? Set.of()
                        : FormatChange.listNetChanges(span.formats(), attributes.toMap()).stream()
                                .map(FormatChange::key)
                                .collect(Collectors.toSet());
                Map<String, Integer> formatters = findFormatters(
                        span, keys, text.charAt(start) == '\n' ? ReplacedFormats.NONE : replaced, attributes);
                startPassage(Passage.Type.INSERTED, inserter, listFormatUsers(formatters, inserter));
                content.appendText(text, start, end, attributes);
            });
        }
    }

    /** Returns who changed each of {@code keys} in {@code span}, and who set the formats that it took from {@code replaced}. */
    private static Map<String, Integer> findFormatters(
            Span span, Set<String> keys, ReplacedFormats replaced, Attributes attributes) {
        Map<String, Integer> formatters = replaced.findAuthors(attributes);
        for (String key : keys) {
            FormatChange change = FormatChange.find(span.formats(), key);
            if (change != null) {
                formatters.put(key, change.author());
            }
        }
        return formatters;
    }

    /** Returns the users of {@code formatters} other than {@code passageAuthor}. */
    private Map<String, String> listFormatUsers(Map<String, Integer> formatters, int passageAuthor) {
        if (formatters.isEmpty()) {
            return Map.of();
        }
        Map<String, String> users = new TreeMap<>();
        formatters.forEach((key, formatter) -> {
            if (formatter != passageAuthor) {
                users.put(key, authors.getUser(formatter));
            }
        });
        return users;
    }

    private void writeText(
            Passage.Type runType, int runAuthor, Map<String, String> runFormatUsers, ContentCursor cursor, int length) {
        startPassage(runType, runAuthor, runFormatUsers);
        cursor.readText(length, content::appendText);
    }

    /** Continues the current passage if it is of the same kind. */
    private void startPassage(Passage.Type runType, int runAuthor, Map<String, String> runFormatUsers) {
        meter.addCost(RUN_COST);
        if (runType != type || runAuthor != author || !runFormatUsers.equals(formatUsers)) {
            finishPassage();
            type = runType;
            author = runAuthor;
            formatUsers = runFormatUsers;
        }
    }

    private void finishPassage() {
        if (!content.isEmpty()) {
            ByteChunks passageContent = content.build();
            if (!isTooLarge()) {
                Passage.writeEncoded(output, type, authors.getUser(author), formatUsers, passageContent);
            }
        }
    }

    private boolean isTooLarge() {
        return output.size() > Limits.MAX_CONTENT_BYTES;
    }
}
