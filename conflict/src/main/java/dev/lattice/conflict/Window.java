package dev.lattice.conflict;

import dev.lattice.ot.Document;
import dev.lattice.protocol.Declaration.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The versions from {@code baseSeq} to the head, as sequences of character IDs. An ID is the number of the entry that first inserted
 * the character, or {@code baseSeq}, followed by 24 bits of its offset in that entry's text. Text that returns keeps its IDs.
 */
final class Window {
    private static final int OFFSET_BITS = 24;
    private static final char HIDDEN_CHARACTER = 'x';

    /** Older entries keep one version in {@link #VERSION_INTERVAL}, which halves the memory of a keystroke. */
    private static final int DENSE_VERSION_COUNT = 4096;

    private static final int VERSION_INTERVAL = 64;

    private static final int CHUNK_LENGTH = 512;

    private static final long MAX_ENTRY_WORK_UNITS = 30_000_000;

    final long baseSeq;
    final Document content;
    final IdMap<Removal> removals;
    final WorkCounter work;
    final FragmentCache fragmentCache = new FragmentCache();
    private final Document baseContent;

    /** The parts of {@link #baseContent} that were read, by their index. Each read of a document decodes a leaf. */
    private final Map<Integer, String> baseChunks = new HashMap<>();

    private final IdRope baseVersion;
    private final List<Edit> edits = new ArrayList<>();

    /** The first inserted character of each edit, so that reading typed text causes no cache misses. */
    private final StringBuilder firstCharacters = new StringBuilder();

    /** Each list ascends by {@code clientSeq}, and its edits share one {@link Client}. */
    private final Map<Client, List<Edit>> editsByClient = new HashMap<>();

    /** The start index, the end index and the length change of each entry, so that a pass over many causes no cache misses. */
    private int[] extents = new int[3 * 16];

    private IdRope head;
    /** The last old version that was rebuilt, from which the next one mostly follows. */
    private IdRope rebuiltVersion;

    private long rebuiltSeq;
    private long maxUnitCount;

    /** The runs of all {@link DeletedText}, apart from the first of each. */
    long extraDeletedRunCount;

    /** {@code content} is version {@code baseSeq}, and follows the head from now on. */
    Window(long baseSeq, Document content, WorkCounter work) {
        this.baseSeq = baseSeq;
        this.content = content;
        this.work = work;
        removals = new IdMap<>(work);
        baseContent = content.createSnapshot();
        baseVersion = IdRope.fromRun(createId(baseSeq, 0), content.getLength());
        head = baseVersion;
        rebuiltVersion = baseVersion;
    }

    static long createId(long seq, int offset) {
        return (seq << OFFSET_BITS) + offset;
    }

    static long getOriginSeq(long id) {
        return id >>> OFFSET_BITS;
    }

    static int getOffset(long id) {
        return (int) id & ((1 << OFFSET_BITS) - 1);
    }

    long getHeadSeq() {
        return baseSeq + edits.size();
    }

    int getClientCount() {
        return editsByClient.size();
    }

    IdRope getHead() {
        return head;
    }

    Edit getEdit(long seq) {
        return edits.get((int) (seq - baseSeq - 1));
    }

    /** Returns the first index that entry {@code seq} changes. */
    int getStartIndex(long seq) {
        return extents[3 * (int) (seq - baseSeq - 1)];
    }

    /** Returns the index after the last change of entry {@code seq}, in the version before it. */
    int getEndIndex(long seq) {
        return extents[3 * (int) (seq - baseSeq - 1) + 1];
    }

    int getLengthChange(long seq) {
        return extents[3 * (int) (seq - baseSeq - 1) + 2];
    }

    @Nullable
    Edit findEdit(long seq) {
        return seq > baseSeq && seq <= getHeadSeq() ? getEdit(seq) : null;
    }

    @Nullable
    Edit findEdit(Client client, long clientSeq) {
        List<Edit> ownEdits = editsByClient.getOrDefault(client, List.of());
        int index = 0;
        for (int limit = ownEdits.size(); index < limit; ) {
            int middle = (index + limit) >>> 1;
            if (ownEdits.get(middle).clientSeq < clientSeq) {
                index = middle + 1;
            } else {
                limit = middle;
            }
        }
        return index < ownEdits.size() && ownEdits.get(index).clientSeq == clientSeq ? ownEdits.get(index) : null;
    }

    /** Returns the hunk that last inserted {@code id}, which must be present, if it is in the window. */
    @Nullable
    Hunk findInsertion(long id) {
        Removal removal = removals.get(id);
        Edit edit = removal == null ? findEdit(getOriginSeq(id)) : removal.returnEdit();
        return edit == null || edit.getHunks().isEmpty() ? null : edit.findInsertion(id, work);
    }

    /** Returns the screen of the author of {@code edit} after it. Without a collision, the result of the entry stands in for an old one. */
    IdRope getScreen(Edit edit) {
        return edit.screen == null ? getVersion(edit.seq) : edit.screen;
    }

    /** Like {@link #getScreen}, but leaves the work of later entries unchanged, so that no limit depends on a listing. */
    IdRope peekScreen(Edit edit) {
        IdRope version = rebuiltVersion;
        long seq = rebuiltSeq;
        IdRope screen = getScreen(edit);
        rebuiltVersion = version;
        rebuiltSeq = seq;
        return screen;
    }

    IdRope getVersion(long seq) {
        if (seq == baseSeq) {
            return baseVersion;
        }
        Edit edit = getEdit(seq);
        if (edit.version != null) {
            return edit.version;
        }
        if (seq != rebuiltSeq) {
            work.addUnits(5L * edit.delta.getComponentCount());
            rebuiltVersion = getVersion(seq - 1).applyDelta(edit.delta, edit.inserted);
            rebuiltSeq = seq;
        }
        return rebuiltVersion;
    }

    /** Adds the next entry, and records what it deletes. {@link #finishEdit} must follow. */
    Edit startEdit(LoggedEdit logged) {
        var key = new Client(logged.user(), logged.clientId());
        List<Edit> ownEdits = editsByClient.computeIfAbsent(key, unused -> new ArrayList<>());
        Edit lastOwnEdit = ownEdits.isEmpty() ? null : ownEdits.get(ownEdits.size() - 1);
        Client client = lastOwnEdit == null ? key : lastOwnEdit.client;
        Edit previous = findEdit(getHeadSeq());
        long foreignSeq = previous != null && previous.client == client ? previous.foreignSeq : getHeadSeq();
        var edit = new Edit(logged, client, foreignSeq);
        int offset = 3 * edits.size();
        extents = offset < extents.length ? extents : Arrays.copyOf(extents, 2 * offset);
        extents[offset] = edit.delta.getStartIndex();
        extents[offset + 1] = edit.delta.getBaseLength();
        extents[offset + 2] = edit.delta.getLengthChange();
        edits.add(edit);
        firstCharacters.append(edit.insertedText.isEmpty() ? ' ' : edit.insertedText.charAt(0));
        resetBudget();
        if (lastOwnEdit != null) {
            lastOwnEdit.nextOwnEdit = edit;
            edit.previousOwnEdit = lastOwnEdit;
        }

        ownEdits.add(edit);
        for (Change change : edit.changes) {
            if (!change.isFormat() && change.baseLength() > 0) {
                recordRemoval(edit, change);
            }
        }
        return edit;
    }

    private void recordRemoval(Edit edit, Change change) {
        var deleted = new DeletedText(content.getSlice(change.index(), change.getEndIndex()), change.index());
        // The estimate of an entry has room for one run of each deletion.
        extraDeletedRunCount += deleted.getRunCount() - 1;
        work.addUnits(deleted.getRunCount() - 1L);
        long successorId =
                head.slice(change.getEndIndex(), change.getEndIndex() + 1).getFirstId();
        int[] index = {change.index()};
        removals.updateRuns(head.slice(change.index(), change.getEndIndex()), (startId, endId, previous) -> {
            var removal = new Removal(
                    edit.seq,
                    index[0] - startId,
                    successorId,
                    previous == null ? successorId : previous.firstSuccessorId(),
                    deleted,
                    previous == null ? null : previous.returnEdit(),
                    null);
            index[0] += (int) (endId - startId);
            return removal;
        });
    }

    /** Makes {@code edit}, whose inserted IDs are now known, the head. */
    void finishEdit(Edit edit) {
        work.addUnits(
                10L * (edit.delta.getComponentCount() + edit.inserted.getRunCount()) + edit.insertedText.length() / 64);
        head = head.applyDelta(edit.delta, edit.inserted);
        edit.version = head;
        content.applyAccepted(edit.delta);
        Edit old = findEdit(edit.seq - DENSE_VERSION_COUNT);
        if (old != null && old.seq % VERSION_INTERVAL != 0) {
            old.version = null;
        }
        if (old != null) {
            old.screenBefore = null;
            old.screen = old.isParty ? old.screen : null;
        }
    }

    /** Returns the characters at an address that {@code client} declares, or null if the window does not have them or the entry {@link #isOverBudget}. */
    @Nullable
    IdList resolveAddress(Address address, Client client) {
        int end = address.index() + address.length();
        if (isOverBudget() || address.seq() < baseSeq || address.seq() >= getHeadSeq()) {
            return null;
        }
        IdList ids;
        if (address.clientSeq() == 0) {
            ids = getVersion(address.seq()).slice(address.index(), end);
        } else {
            Client author = address.clientId().isEmpty() ? client : new Client(client.user(), address.clientId());
            Edit edit = findEdit(author, address.clientSeq());
            ids = edit == null ? IdList.EMPTY : edit.inserted.slice(address.index(), end);
            work.addUnits(edit == null ? 0 : edit.inserted.getRunCount() / 16);
        }
        work.addUnits(1 + ids.getRunCount());
        return ids.getLength() == address.length() ? ids : null;
    }

    /** Leaves the work so far out of the cost of the head entry. */
    void resetBudget() {
        maxUnitCount = work.getUnitCount() + MAX_ENTRY_WORK_UNITS;
    }

    /** Returns whether the head entry has cost so much that the rest of it must be marked without a check. */
    boolean isOverBudget() {
        return work.getUnitCount() > maxUnitCount;
    }

    boolean isPresent(long id) {
        Removal removal = removals.get(id);
        return removal == null || !removal.isAbsent();
    }

    IdList selectPresent(IdList ids) {
        var present = new IdList.Builder();
        removals.visitRuns(ids, (startId, endId, removal) -> {
            if (removal == null || !removal.isAbsent()) {
                present.addRun(startId, endId);
            }
        });
        return present.build();
    }

    /** Returns those of {@code ids} that no version from {@code readableSeq} on has. */
    IdList selectHidden(IdList ids, long readableSeq) {
        if (readableSeq <= baseSeq) {
            return IdList.EMPTY;
        }
        var hidden = new IdList.Builder();
        removals.visitRuns(ids, (startId, endId, removal) -> {
            if (removal != null && removal.isAbsent() && removal.seq() <= readableSeq) {
                hidden.addRun(startId, endId);
            }
        });
        return hidden.build();
    }

    /** Returns the text of {@code ids}, with a letter for each character that no version from {@code readableSeq} on has. */
    String readText(IdList ids, long readableSeq) {
        var text = new StringBuilder(ids.getLength());
        for (int run = 0; run < ids.getRunCount(); run++) {
            long originSeq = getOriginSeq(ids.getRunStart(run));
            int start = (int) (ids.getRunStart(run) - createId(originSeq, 0));
            int end = (int) (ids.getRunEnd(run) - createId(originSeq, 0));
            if (originSeq == baseSeq) {
                appendBaseText(start, end, text);
            } else if (end == 1) {
                text.append(firstCharacters.charAt((int) (originSeq - baseSeq - 1)));
            } else {
                text.append(getEdit(originSeq).insertedText, start, end);
            }
        }
        work.addUnits(1 + ids.getRunCount() + ids.getLength() / 64);
        if (readableSeq > baseSeq) {
            int[] index = {0};
            removals.visitRuns(ids, (startId, endId, removal) -> {
                boolean isHidden = removal != null && removal.isAbsent() && removal.seq() <= readableSeq;
                for (long id = startId; isHidden && id < endId; id++) {
                    text.setCharAt(index[0] + (int) (id - startId), HIDDEN_CHARACTER);
                }
                index[0] += (int) (endId - startId);
            });
        }
        return text.toString();
    }

    private void appendBaseText(int start, int end, StringBuilder text) {
        int chunkIndex = start / CHUNK_LENGTH;
        int chunkStart = chunkIndex * CHUNK_LENGTH;
        if (end > chunkStart + CHUNK_LENGTH) {
            text.append(baseContent.getText(start, end));
            return;
        }
        String chunk = baseChunks.get(chunkIndex);
        if (chunk == null) {
            chunk = baseContent.getText(chunkStart, Math.min(chunkStart + CHUNK_LENGTH, baseContent.getLength()));
            baseChunks.put(chunkIndex, chunk);
        }
        text.append(chunk, start - chunkStart, end - chunkStart);
    }

    /** Returns those of {@code ids} that the client of {@code author} inserted, or that were inserted by version {@code seenSeq} . */
    IdList selectSeen(IdList ids, Edit author, long seenSeq) {
        var seen = new IdList.Builder();
        removals.visitRuns(ids, (startId, endId, removal) -> {
            Edit returnEdit = removal == null ? null : removal.returnEdit();
            if (removal != null
                    && (returnEdit == null || returnEdit.seq > author.seq || isEarlierUndo(returnEdit, author))) {
                returnEdit = removal.earlierReturnEdit();
            }
            long seq = returnEdit == null || returnEdit.seq > author.seq ? getOriginSeq(startId) : returnEdit.seq;
            Edit edit = seq <= seenSeq ? null : findEdit(seq);
            if (edit == null || edit.client == author.client) {
                seen.addRun(startId, endId);
            }
        });
        return seen.build();
    }

    /** Text that an undo brings back is as new to its client as before the deletion. */
    private static boolean isEarlierUndo(Edit edit, Edit author) {
        return edit.seq < author.seq && edit.client == author.client && edit.action != null && edit.action.isUndo();
    }
}
