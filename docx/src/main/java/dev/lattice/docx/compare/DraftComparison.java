package dev.lattice.docx.compare;

import static dev.lattice.docx.compare.Alignment.NO_MATCH;

import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.ot.Schema;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.SuggestionMark.Kind;
import dev.lattice.ot.SuggestionTracker;
import dev.lattice.protocol.content.Line;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes the suggestions that turn a sent version into the draft that came back. Accepting all of them gives the draft's text with
 * its tracked changes accepted, and rejecting them gives the sent version. See journal/suggestions.md.
 */
public final class DraftComparison {
    /** The author of each difference that the file does not track. */
    public static final String UNTRACKED_AUTHOR = SuggestionMark.WORD_AUTHOR_PREFIX + "Untracked change";

    private static final List<String> TEXT_KEYS =
            List.of("bold", "italic", "underline", "strike", "script", "highlight", "caps", "link");
    private static final List<String> LINE_KEYS = List.of("block", "indent", "align");

    /**
     * @param idPrefix starts each new ID, and has up to 16 characters
     * @param authorNames the display names of the users who have suggestions in the sent version
     * @param selectAuthor returns the author of the suggestion for a change by an author of the file
     */
    public record Options(String idPrefix, Map<String, String> authorNames, UnaryOperator<String> selectAuthor) {}

    /** @param edit applies to the sent version */
    public record Result(Delta edit, int trackedCount, int untrackedCount) {}

    /** {@code tracker} has turned a character with the attributes {@code source} into {@code result}. */
    private record MarkedCharacter<T>(Attributes source, SuggestionTracker tracker, T result) {}

    private final Draft sent;
    private final Draft returned;
    private final Options options;
    private final MemoryMeter meter;
    private final Omissions omissions;
    private final Alignment alignment;
    private final FormatEquivalence equivalence;

    /** By the sent index that they precede, and by the sent index that they retain or delete. */
    private final TreeMap<Integer, DeltaBuilder> inserts = new TreeMap<>();

    private final @Nullable Component[] changes;

    /** By the file's author, the suggestions that the next change continues. */
    private final Map<String, SuggestionTracker> openTrackers = new HashMap<>();

    private final List<Runnable> noteChanges = new ArrayList<>();
    /** The last character whose formats were compared, in both drafts. */
    private int comparedIndex = NO_MATCH;

    private int comparedSentIndex = NO_MATCH;
    /** The last inserted and deleted characters. Their neighbors mostly get equal marks, which can be long. */
    private @Nullable MarkedCharacter<Attributes> lastInsertion;

    private @Nullable MarkedCharacter<Component> lastDeletion;
    private int trackedCount;
    private int untrackedCount;

    private DraftComparison(
            Delta sentContent, Delta returnedContent, Options options, MemoryMeter meter, Omissions omissions) {
        sent = new Draft(sentContent, meter);
        returned = new Draft(returnedContent, meter);
        this.options = options;
        this.meter = meter;
        this.omissions = omissions;
        alignment = new Alignment(sent, returned, options.authorNames, options.idPrefix, meter);
        equivalence = new FormatEquivalence(sent, returned, meter);
        changes = new Component[sent.text.length()];
    }

    /** @param omissions gets the differences that are no suggestions */
    public static Result compareDrafts(
            Delta sentContent, Delta returnedContent, Options options, MemoryMeter meter, Omissions omissions) {
        var comparison = new DraftComparison(sentContent, returnedContent, options, meter, omissions);
        comparison.compareStory(Draft.BODY, Draft.BODY);
        comparison.noteChanges.forEach(Runnable::run);
        if (!HeaderTexts.readTexts(comparison.sent.template, sentContent, meter)
                .equals(HeaderTexts.readTexts(comparison.returned.template, returnedContent, meter))) {
            omissions.addOmission(Omission.CHANGED_HEADERS);
        }
        Delta edit = comparison.buildEdit();
        if (edit.getComponents().stream().anyMatch(run -> run.attributes().hasValue("cell") || run.isDelete())) {
            meter.addBytes(2L * sentContent.getInsertedLength() + sentContent.getFormatBytes());
            edit = new SuggestionTracker(options.idPrefix + 0, options.selectAuthor.apply(UNTRACKED_AUTHOR))
                    .separateCells(edit, Document.fromContent(sentContent));
        }
        return new Result(edit, comparison.trackedCount, comparison.untrackedCount);
    }

    private void compareStory(String sentId, String returnedId) {
        int[] sentStory = sent.getStory(sentId);
        int position = 0;
        List<Integer> unmatched = new ArrayList<>();
        for (int index : returned.getStory(returnedId)) {
            meter.checkCaller();
            int sentIndex = alignment.sentIndexes[index];
            if (sentIndex == NO_MATCH) {
                if (returned.attributes[index].hasSuggestion()
                        || !(alignment.fillsGap(index) || isSpacing(returned, index))) {
                    unmatched.add(index);
                }
                continue;
            }
            for (; sentStory[position] < sentIndex; position++) {
                if (!isSpacing(sent, sentStory[position])) {
                    deleteCharacter(sentStory[position], UNTRACKED_AUTHOR);
                }
            }
            position++;
            // As in the editor, a replacement follows the deleted text.
            unmatched.forEach(inserted -> insertCharacter(inserted, sentIndex, null));
            unmatched.clear();
            compareCharacter(index, sentIndex, position == sentStory.length);
        }
    }

    /** Returns whether {@code index} is an empty line at the end of a section. */
    private static boolean isSpacing(Draft draft, int index) {
        return draft.adjoinsSectionEnd(index) && (index == 0 || draft.isNewline(index - 1));
    }

    private void compareCharacter(int index, int sentIndex, boolean endsStory) {
        SuggestionMark deletion = SuggestionMark.findMark(returned.attributes[index], Kind.DELETION);
        if (deletion != null && !endsStory) {
            deleteCharacter(sentIndex, deletion.author());
            return;
        }
        if (!compareFormats(index, sentIndex)) {
            openTrackers.clear();
        }
        String noteId = Alignment.getNoteId(returned.attributes[index]);
        if (!noteId.isEmpty() && returned.getLine(index).getString("note").isEmpty()) {
            noteChanges.add(() -> compareStory(Alignment.getNoteId(sent.attributes[sentIndex]), noteId));
        }
    }

    /** Returns whether the formats differ. */
    private boolean compareFormats(int index, int sentIndex) {
        Attributes current = sent.attributes[sentIndex];
        Attributes expected = returned.attributes[index];
        boolean continuesRun = index == comparedIndex + 1
                && sentIndex == comparedSentIndex + 1
                && comparedIndex != NO_MATCH
                && !returned.isNewline(index)
                && !returned.isNewline(comparedIndex)
                && expected.equals(returned.attributes[comparedIndex])
                && current.equals(sent.attributes[comparedSentIndex]);
        comparedIndex = index;
        comparedSentIndex = sentIndex;
        if (continuesRun) {
            changes[sentIndex] = changes[sentIndex - 1];
            return changes[sentIndex] != null;
        }
        Attributes result = current;
        for (String key : returned.isNewline(index) ? LINE_KEYS : TEXT_KEYS) {
            if (Objects.equals(current.getValue(key), expected.getValue(key))) {
                continue;
            }
            SuggestionMark mark = SuggestionMark.findMark(expected, Kind.FORMAT);
            String author = mark != null && mark.changes().containsKey(key) ? mark.author() : UNTRACKED_AUTHOR;
            if (equivalence.isEquivalent(key, sentIndex, index, !author.equals(UNTRACKED_AUTHOR))) {
                continue;
            }
            Attributes change = Attributes.of(key, expected.getValue(key));
            if (key.equals("block")) {
                Attributes translated = alignment.translateAttributes(expected);
                change = change.with("list", translated.getValue("list")).with("style", translated.getValue("style"));
            }
            SuggestionTracker tracker = selectTracker(author);
            result = result.applyChange(tracker.trackFormat(result, change));
            omissions.addOmissions(
                    Omission.CHANGED_SUGGESTIONS, Objects.equals(result.getValue(key), expected.getValue(key)) ? 0 : 1);
        }
        if (!result.equals(current)) {
            changes[sentIndex] = Component.retain(1, current.computeChange(result));
        }
        return changes[sentIndex] != null;
    }

    private void deleteCharacter(int sentIndex, String author) {
        if (SuggestionMark.isDeleted(sent.attributes[sentIndex])) {
            return;
        }
        SuggestionTracker tracker = selectTracker(author);
        changes[sentIndex] = trackDeletion(sentIndex, tracker);
        String noteId = Alignment.getNoteId(sent.attributes[sentIndex]);
        int[] note = noteId.isEmpty() ? new int[0] : sent.getStory(noteId);
        // A note keeps its last newline, as in the editor.
        for (int position = 0; position < note.length - 1; position++) {
            changes[note[position]] = trackDeletion(note[position], tracker);
        }
    }

    private Component trackDeletion(int sentIndex, SuggestionTracker tracker) {
        Attributes source = sent.attributes[sentIndex];
        if (lastDeletion == null || lastDeletion.tracker != tracker || !lastDeletion.source.equals(source)) {
            meter.checkCaller();
            lastDeletion = new MarkedCharacter<>(source, tracker, tracker.trackDelete(createRun(sent, sentIndex)));
        }
        return lastDeletion.result;
    }

    /** @param noteTracker the suggestion of the new note that has the character, or null */
    private void insertCharacter(int index, int sentIndex, @Nullable SuggestionTracker noteTracker) {
        Attributes source = returned.attributes[index];
        if (SuggestionMark.isDeleted(source)) {
            return;
        }
        SuggestionMark mark = SuggestionMark.findMark(source, Kind.INSERTION);
        SuggestionTracker tracker =
                noteTracker != null ? noteTracker : selectTracker(mark == null ? UNTRACKED_AUTHOR : mark.author());
        String text = createRun(returned, index).text();
        DeltaBuilder builder = inserts.computeIfAbsent(sentIndex, key -> Delta.builder());
        if (lastInsertion != null
                && lastInsertion.tracker == tracker
                && lastInsertion.source.equals(source)
                && text.charAt(0) != Schema.OBJECT_CHARACTER) {
            builder.insert(text, lastInsertion.result);
            return;
        }
        meter.checkCaller();
        Attributes attributes = alignment.translateAttributes(source);
        if (source.hasValue("ref")) {
            Optional<String> bookmark = alignment.findSentBookmark(source);
            if (bookmark.isEmpty()) {
                text = returned.layout.getObjectText(
                        source, new Line(returned.findLineIndex(index), List.of(), Attributes.NONE, null));
                omissions.addOmission(Omission.REFERENCES);
            }
            attributes = bookmark.isEmpty()
                    ? attributes.without("ref").without("refForm").without("refNumeric")
                    : attributes.with("ref", bookmark.get());
        }
        Attributes marked = tracker.trackInsert(attributes);
        builder.insert(text, marked);
        lastInsertion = new MarkedCharacter<>(source, tracker, marked);
        if (noteTracker == null && !Alignment.getNoteId(source).isEmpty()) {
            noteChanges.add(() -> insertNote(Alignment.getNoteId(source), tracker));
        }
    }

    /** Adds the body before the last line, which becomes an empty one that belongs to no note unless it is that already. */
    private void insertNote(String noteId, SuggestionTracker tracker) {
        int lastIndex = sent.text.length() - 1;
        Attributes last = sent.attributes[lastIndex];
        boolean endsInHiddenLine = last.hasValue("note")
                && (lastIndex == 0 || sent.isNewline(lastIndex - 1))
                && sent.layout.findNote(last.getString("note")).isEmpty();
        Component change = changes[lastIndex];
        if (!endsInHiddenLine && (change == null || !change.attributes().hasValue("note"))) {
            Attributes line = SuggestionMark.removeMarks(change == null ? last : last.applyChange(change.attributes()));
            inserts.computeIfAbsent(lastIndex, key -> Delta.builder()).insert("\n", tracker.trackInsert(line));
            changes[lastIndex] = Component.retain(
                    1, tracker.trackFormat(last, last.computeChange(Attributes.of("note", options.idPrefix))));
        }
        Arrays.stream(returned.getStory(noteId)).forEach(index -> insertCharacter(index, lastIndex, tracker));
    }

    private SuggestionTracker selectTracker(String fileAuthor) {
        return openTrackers.computeIfAbsent(fileAuthor, author -> {
            untrackedCount += author.equals(UNTRACKED_AUTHOR) ? 1 : 0;
            trackedCount += author.equals(UNTRACKED_AUTHOR) ? 0 : 1;
            return new SuggestionTracker(
                    options.idPrefix + (trackedCount + untrackedCount), options.selectAuthor.apply(author));
        });
    }

    private static Component createRun(Draft draft, int index) {
        return Component.insert(draft.text.substring(index, index + 1), draft.attributes[index]);
    }

    private Delta buildEdit() {
        DeltaBuilder edit = Delta.builder();
        for (int index = 0; index < changes.length; index++) {
            if (!inserts.isEmpty() && inserts.firstKey() == index) {
                Objects.requireNonNull(inserts.pollFirstEntry())
                        .getValue()
                        .build()
                        .getComponents()
                        .forEach(edit::append);
            }
            Component change = changes[index];
            edit.append(change == null ? Component.retain(1, Attributes.NONE) : change);
        }
        return edit.build();
    }
}
