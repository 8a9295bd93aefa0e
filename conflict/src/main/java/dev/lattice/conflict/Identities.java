package dev.lattice.conflict;

import dev.lattice.protocol.Declaration.Source;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gives IDs to the text that one edit inserts. A character is new, unless its source is absent and equal to it. A suggestion only copies its source, unless that was deleted as a suggested insertion. */
final class Identities {
    /** The inserted run from {@code copyStartId} repeats {@code [startId, endId)}. */
    record Repetition(long startId, long endId, long copyStartId, boolean isCopy) {
        IdList getOriginal() {
            return IdList.fromRun(startId, (int) (endId - startId));
        }

        IdList getCopy() {
            return IdList.fromRun(copyStartId, (int) (endId - startId));
        }
    }

    final List<Repetition> repetitions = new ArrayList<>(0);

    /** The inserted text whose source is older than the window, and the oldest version of those sources. */
    final IdList.Builder unresolved = new IdList.Builder();

    long unresolvedSeq = Long.MAX_VALUE;

    /** The text that has returned from a deletion through {@code forgottenSeq}, or from an edit that is not logged. */
    final IdList.Builder unchecked = new IdList.Builder();

    /** The sources in edits of other tabs that are not logged. */
    final List<Source> unloggedSources = new ArrayList<>(0);

    /** The returning text that each edit with a dismissal had deleted. */
    final Map<Edit, IdList.Builder> undoneChoices = new LinkedHashMap<>();

    private final IdList.Builder inserted = new IdList.Builder();
    private final Window window;
    private final Edit edit;
    private final long forgottenSeq;

    /** Sets {@code edit.inserted}. A source that others deleted through {@code readableSeq} is not compared, and counts as copied. */
    Identities(Window window, Edit edit, List<Source> sources, long readableSeq, long forgottenSeq) {
        this.window = window;
        this.edit = edit;
        this.forgottenSeq = forgottenSeq;
        int length = edit.insertedText.length();
        for (Source source : sources) {
            int offset = source.insertOffset();
            int end = offset + source.address().length();
            if (offset < inserted.getLength() || end > length) {
                continue;
            }
            addNewIds(offset);
            IdList ids = window.resolveAddress(source.address(), edit.client);
            if (ids != null) {
                edit.sourceSeq = Math.min(edit.sourceSeq, source.address().seq());
                addSource(ids, source, readableSeq);
            } else if (source.address().seq() < window.baseSeq && !source.isCopy()) {
                unresolved.addRun(Window.createId(edit.seq, offset), Window.createId(edit.seq, end));
                unresolvedSeq = Math.min(unresolvedSeq, source.address().seq());
            } else if (!source.isCopy() && !source.address().clientId().isEmpty()) {
                // Another tab has not saved its cut, so the text may be present twice.
                unloggedSources.add(source);
                unchecked.addRun(Window.createId(edit.seq, offset), Window.createId(edit.seq, end));
            }
            addNewIds(end);
        }
        addNewIds(length);
        edit.inserted = inserted.build();
    }

    private void addNewIds(int endOffset) {
        inserted.addRun(Window.createId(edit.seq, inserted.getLength()), Window.createId(edit.seq, endOffset));
    }

    private void addSource(IdList ids, Source source, long readableSeq) {
        window.removals.updateRuns(ids, (startId, endId, removal) -> {
            int offset = inserted.getLength();
            int length = (int) (endId - startId);
            boolean isAbsent = removal != null && removal.isAbsent();
            boolean isHidden = removal != null
                    && isAbsent
                    && removal.seq() <= readableSeq
                    && !window.getEdit(removal.seq()).client.user().equals(edit.client.user());
            boolean isEqual = !isHidden
                    && edit.insertedText.startsWith(window.readText(IdList.fromRun(startId, length), 0), offset);
            boolean isSuggestedCopy = edit.isSuggestion
                    && !(isEqual
                            && removal != null
                            && (isAbsent || removal.seq() > source.address().seq())
                            && Edit.insertsOnlySuggestions(removal.readContent(startId, endId)));
            if (isEqual && removal != null && isAbsent && !isSuggestedCopy) {
                inserted.addRun(startId, endId);
                unchecked.addRun(startId, removal.seq() <= forgottenSeq ? endId : startId);
                if (window.getEdit(removal.seq()).conflictId != Edit.NO_CHOICE) {
                    undoneChoices
                            .computeIfAbsent(window.getEdit(removal.seq()), choice -> new IdList.Builder())
                            .addRun(startId, endId);
                }
                return removal.withReturn(edit);
            }
            if (isEqual || isHidden) {
                repetitions.add(new Repetition(
                        startId,
                        endId,
                        Window.createId(edit.seq, offset),
                        source.isCopy() || isHidden || isSuggestedCopy));
            }
            addNewIds(offset + length);
            return removal;
        });
    }
}
