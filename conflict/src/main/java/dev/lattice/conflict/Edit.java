package dev.lattice.conflict;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.RestoreClientId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An entry of the {@link Window}. */
final class Edit {
    static final long NO_CHOICE = -1;

    final long seq;
    final Client client;
    final long clientSeq;
    final long timeMillis;
    final Delta delta;
    final List<Change> changes;
    final String insertedText;
    final boolean insertsNewline;
    final boolean isOffline;

    /** Whether it inserts text, all of it as a suggestion, and is neither an undo nor a restore. */
    final boolean isSuggestion;

    /** The last earlier entry of another client, or the window's base. */
    final long foreignSeq;

    /** Has the IDs of the sources where text returns. */
    IdList inserted = IdList.EMPTY;

    /** The result. It is null for most old entries; see {@link Window#getVersion}. */
    @Nullable
    IdRope version;

    /** The author's screen after the edit. An old entry keeps it only if it {@link #isParty}. */
    @Nullable
    IdRope screen;

    /** The screen before the edit, while the entry is recent. */
    @Nullable
    IdRope screenBefore;

    @Nullable
    Edit previousOwnEdit;

    @Nullable
    Edit nextOwnEdit;

    boolean isParty;

    /** Whether it has inserted a second copy, for which a repair was queued. */
    boolean hasDuplicate;

    /** Whether a dispute was added while it was the head. */
    boolean addsDispute;

    /** Whether it is one key, continues a run of keys, or corrects what its client has just typed. */
    boolean isTyping;

    /** For a key, the first entry of the keys that its client has typed at that caret. */
    long firstKeySeq;

    /** For a key, the characters beside it on its screen. */
    IdList keyEnds = IdList.EMPTY;

    /** For a key, the first key with its {@code seenSeq} at that caret. */
    @Nullable
    Edit runStart;

    /** For such a first key, the neighbors that it had seen. */
    IdList seenNeighbors = IdList.EMPTY;

    /** See {@link DistantEdits}. */
    boolean isDistant;

    /** Whether the {@link Touches} still lack its hunks. */
    boolean isDeferred;

    /** No edit of its client between this one and itself is deferred. */
    @Nullable
    Edit earlierDeferredEdit;

    /** Reads the hunks when they are first needed. */
    @Nullable
    ActionReader hunkReader;

    /** The conflict in which it may choose a wording, or 0 for any. */
    long conflictId = NO_CHOICE;

    /** The version in which its author read that conflict. */
    long marksSeq = Long.MAX_VALUE;

    /** What its dismissals accept. */
    IdList dismissed = IdList.EMPTY;

    /** The choice whose deleted text it brings back, if there is only one. */
    @Nullable
    Edit undoneChoice;

    /** The oldest version that its sources name. */
    long sourceSeq = Long.MAX_VALUE;

    /** The suggested values that it has taken out of effect by a rejection. */
    Set<FormatRules.Format> revertedFormats = Set.of();

    /** The marks that it removes from text without them. */
    Set<String> absentMarkKeys = Set.of();

    /** For the key of each format mark that it changes in the log, the attributes that the mark names before or after it. */
    Map<String, Set<String>> suggestedKeysByMark = Map.of();

    /** The latest declared form. */
    @Nullable
    Action action;

    private List<Hunk> hunks = List.of();

    private @Nullable TreeMap<Integer, Attributes> formatsByOffset;
    private @Nullable IdMap<Hunk> hunksByInsertedId;

    Edit(LoggedEdit logged, Client client, long foreignSeq) {
        seq = logged.seq();
        clientSeq = logged.clientSeq();
        timeMillis = logged.timeMillis();
        delta = logged.delta();
        changes = Change.listChanges(delta);
        insertedText = delta.getInsertedText();
        insertsNewline = insertedText.indexOf('\n') >= 0;
        isOffline = logged.declaration() != null && logged.declaration().isOffline();
        isSuggestion = insertsOnlySuggestions(delta)
                && !(logged.declaration() != null && logged.declaration().isUndo())
                && !RestoreClientId.isRestore(client.clientId());
        this.client = client;
        this.foreignSeq = foreignSeq;
    }

    static boolean insertsOnlySuggestions(Delta delta) {
        for (int index = 0; index < delta.getComponentCount(); index++) {
            Component component = delta.getComponent(index);
            if (component.isInsert() && !component.attributes().hasValue(SuggestionMark.INSERTION_KEY)) {
                return false;
            }
        }
        return delta.getInsertedLength() > 0;
    }

    /** Returns the hunks of {@link #action}. */
    List<Hunk> getHunks() {
        if (hunkReader != null) {
            hunkReader.readLoggedHunks(this);
        }
        return hunks;
    }

    void setHunks(List<Hunk> newHunks) {
        hunks = List.copyOf(newHunks);
        hunkReader = null;
    }

    /** For a key, returns the neighbors that the first key of its run had seen. They count as seen if an undo and a redo replace them. */
    IdList getRunNeighbors() {
        return runStart == null || runStart.getHunks().isEmpty() ? IdList.EMPTY : runStart.seenNeighbors;
    }

    /** Returns whether this is a key at the caret of a change that has inserted {@code text} between {@code ends}. */
    boolean isKeyAfter(IdList text, IdList ends) {
        return isTyping
                && !ends.isEmpty()
                && ((!text.isEmpty() && keyEnds.getFirstId() == text.getLastId())
                        || keyEnds.getLastId() == ends.getLastId());
    }

    /** Returns the attributes of the inserted text {@code [start, end)}, which must not be empty. */
    Collection<Attributes> listInsertFormats(int start, int end) {
        if (formatsByOffset == null) {
            formatsByOffset = new TreeMap<>();
            int offset = 0;
            for (Component component : delta.getComponents()) {
                if (component.isInsert()) {
                    formatsByOffset.put(offset, component.attributes());
                    offset += component.length();
                }
            }
        }
        return formatsByOffset.subMap(formatsByOffset.floorKey(start), end).values();
    }

    /** Returns the hunk that inserts {@code id}, if any. */
    @Nullable
    Hunk findInsertion(long id, WorkCounter work) {
        if (hunksByInsertedId == null) {
            var map = new IdMap<Hunk>(work);
            getHunks().forEach(hunk -> map.updateRuns(hunk.inserted, (startId, endId, old) -> hunk));
            hunksByInsertedId = map;
        }
        return hunksByInsertedId.get(id);
    }

    boolean isRepair() {
        return insertedText.isEmpty() && Limits.isRepairClientId(client.clientId());
    }
}
