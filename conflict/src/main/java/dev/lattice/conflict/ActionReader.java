package dev.lattice.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Verifies declarations and originals against the log, and turns them into hunks. */
final class ActionReader {
    /** The characters that one declaration may name as lost, in runs. */
    private static final int MAX_LOST_RUN_COUNT = 1 << 18;

    /**
     * @param screen before the edit
     * @param hasScreen false if the hunks are those of the logged entry
     * @param isKnown whether it {@code hasScreen}, and no concurrent entry precedes the window
     */
    record DeclaredAction(Action action, IdRope screen, List<Hunk> hunks, boolean hasScreen, boolean isKnown) {}

    private final Window window;
    private final Screens screens;

    ActionReader(Window window) {
        this.window = window;
        screens = new Screens(window);
    }

    /** Returns the declaration of {@code logged}, with what its absence or a restore's client ID implies. */
    static Declaration getDeclaration(LoggedEdit logged) {
        Declaration declaration = logged.declaration();
        declaration = declaration == null ? Declaration.derive(logged.seq() - 1, logged.seq() - 1) : declaration;
        RestoreClientId restore =
                RestoreClientId.parseClientId(logged.clientId()).orElse(null);
        if (restore == null) {
            return declaration.firstReadableSeq() == 0 || declaration.firstReadableSeq() > declaration.getOldestSeq()
                    ? declaration
                    : declaration.withFirstReadableSeq(0);
        }
        // The result of a restore on its screen is the restored version.
        byte[] outline = declaration.outline();
        Delta delta = outline == null
                ? logged.delta()
                : decodeOutline(outline, logged.delta().getInsertedLength());
        List<Source> sources = Change.listChanges(delta == null ? Delta.EMPTY : delta).stream()
                .filter(change -> change.insertLength() > 0)
                .map(change -> new Source(
                        change.insertOffset(),
                        false,
                        Address.inVersion(restore.seq(), change.resultIndex(), change.insertLength())))
                .toList();
        return new Declaration(
                declaration.screenSeq(),
                declaration.seenSeq(),
                outline,
                false,
                false,
                false,
                false,
                declaration.firstReadableSeq() > declaration.getOldestSeq() ? declaration.firstReadableSeq() : 0,
                false,
                References.fromSources(sources));
    }

    /** Every author may read the version that its edit applies to, and the owner every version. */
    static long limitReadableSeq(long firstReadableSeq, Edit edit) {
        return edit.isRepair() ? 0 : Math.min(firstReadableSeq, edit.seq - 1);
    }

    static boolean isRestore(Edit edit) {
        return RestoreClientId.isRestore(edit.client.clientId());
    }

    /** Returns whether {@code edit} differs from its outline at most by its position. */
    boolean hasDeclaredShape(Edit edit, Declaration declaration) {
        byte[] encoded = declaration.screenSeq() >= edit.foreignSeq ? null : declaration.outline();
        Delta outline = encoded == null ? edit.delta : decodeOutline(encoded, edit);
        return outline != null
                && outline.getLengthChange() == edit.delta.getLengthChange()
                && outline.getFormattedLength() == edit.delta.getFormattedLength();
    }

    /** Reads {@code edit}, which is the head and {@link Edit#isDistant}, apart from its hunks. The log stands in for its screen. */
    Action readDistantAction(Edit edit, Declaration declaration) {
        IdRope before = window.getVersion(edit.seq - 1);
        Action action = createAction(edit, declaration, edit.changes, before, listChanged(edit.changes, before, false));
        edit.action = action;
        edit.screenBefore = before;
        edit.screen = window.getHead();
        edit.hunkReader = this;
        Change change = edit.changes.size() == 1 ? edit.changes.get(0) : null;
        recordTyping(
                action,
                change == null || change.isFormat()
                        ? IdList.EMPTY
                        : before.slice(change.index() - 1, change.index())
                                .concat(before.slice(change.getEndIndex(), change.getEndIndex() + 1)));
        screens.skipEdit(edit);
        return action;
    }

    /** Completes {@link #readDistantAction}. */
    void readLoggedHunks(Edit edit) {
        IdRope before = window.getVersion(edit.seq - 1);
        IdRope after = window.getVersion(edit.seq);
        Action action = Objects.requireNonNull(edit.action);
        var reader = new HunkReader(window, action);
        List<Hunk> hunks = reader.readHunks(edit.changes, before, after, null);
        reader.addLoggedNeighbors(edit.changes, before, after);
        setHunks(action, hunks);
    }

    /** Reads {@code edit}, which is the head. */
    DeclaredAction readAction(Edit edit, Declaration declaration) {
        long screenSeq = Math.min(declaration.screenSeq(), edit.seq - 1);
        // Later entries are all its own, so they are on the screen as logged.
        boolean isAsLogged = screenSeq >= edit.foreignSeq;
        IdRope screen = screens.buildScreen(edit, isAsLogged ? edit.seq - 1 : screenSeq);
        Delta outline =
                isAsLogged || declaration.outline() == null ? edit.delta : decodeOutline(declaration.outline(), edit);
        DeclaredAction result =
                screen == null || outline == null ? null : readOutline(edit, declaration, screen, outline);
        if (result != null && outline != null && edit.screen != null) {
            screens.addEdit(edit, outline, declaration.isContinuation(), edit.screen);
            return result;
        }
        screens.skipEdit(edit);
        screen = window.getVersion(edit.seq - 1);
        result = Objects.requireNonNull(readOutline(edit, declaration, screen, edit.delta));
        return new DeclaredAction(result.action, screen, result.hunks, false, false);
    }

    /** Returns the logged edits that the originals of {@code logged} declare on an earlier screen than before. */
    List<DeclaredAction> readOriginals(LoggedEdit logged, Edit reporter) {
        List<DeclaredAction> actions = new ArrayList<>(0);
        Set<Edit> uncheckedEdits = new HashSet<>();
        for (Original original : logged.originals()) {
            if (window.isOverBudget()) {
                break;
            }
            Client client =
                    original.clientId().isEmpty() ? reporter.client : new Client(logged.user(), original.clientId());
            long baseSeq = original.baseSeq();
            IdRope screen = baseSeq >= window.baseSeq && baseSeq < reporter.seq ? window.getVersion(baseSeq) : null;
            ReadableVersions readable = logged.readableVersions();
            long clientSeq = original.firstClientSeq();
            for (Original.Edit originalEdit : original.edits()) {
                Edit edit = window.findEdit(client, clientSeq++);
                Action known = edit == null ? null : edit.action;
                if (edit != null && known != null && baseSeq < window.baseSeq) {
                    if (uncheckedEdits.add(edit)) {
                        actions.add(new DeclaredAction(
                                known, window.getVersion(edit.seq - 1), edit.getHunks(), false, false));
                    }
                    continue;
                }
                Delta outline =
                        edit == null || edit.seq <= baseSeq ? null : decodeOutline(originalEdit.outline(), edit);
                if (edit == null
                        || known == null
                        || screen == null
                        || outline == null
                        || !Screens.fitsScreen(outline, screen)) {
                    break;
                }
                if (known.screenSeq() > baseSeq) {
                    var declaration = new Declaration(
                            baseSeq,
                            Math.min(baseSeq, known.seenSeq()),
                            null,
                            known.isOpaque(),
                            edit.isOffline,
                            false,
                            originalEdit.continuation(),
                            readable.firstSeq() > baseSeq ? readable.firstSeq() : 0,
                            readable.contains(baseSeq),
                            References.NONE);
                    DeclaredAction action = readOutline(edit, declaration, screen, outline);
                    if (action == null) {
                        break;
                    }
                    actions.add(action);
                }
                screen = screen.applyDelta(outline, edit.inserted);
            }
        }
        return actions;
    }

    private @Nullable Delta decodeOutline(byte[] outline, Edit edit) {
        window.work.addUnits(outline.length / 4 + edit.insertedText.length() / 256);
        return decodeOutline(outline, edit.insertedText.length());
    }

    static @Nullable Delta decodeOutline(byte[] outline, int insertedLength) {
        try {
            Delta delta = OutlineCodec.decode(outline, insertedLength);
            return delta.getInsertedLength() == insertedLength ? delta : null;
        } catch (MalformedDataException | InvalidDeltaException exception) {
            return null;
        }
    }

    /** Sets the screen and the hunks of {@code edit}. Returns null if {@code outline} cannot have become the logged entry. */
    private @Nullable DeclaredAction readOutline(Edit edit, Declaration declaration, IdRope screen, Delta outline) {
        IdRope before = window.getVersion(edit.seq - 1);
        IdRope after = window.getVersion(edit.seq);
        boolean isAsLogged = screen == before && outline == edit.delta;
        List<Change> changes = outline == edit.delta ? edit.changes : Change.listChanges(outline);
        if (!isAsLogged && !Screens.fitsScreen(outline, screen)) {
            return null;
        }
        IdList removed = listChanged(changes, screen, false);
        if (!isAsLogged && !(removed.containsAll(listChanged(edit.changes, before, false)) && wereRemoved(removed))) {
            return null;
        }
        References references = declaration.references();
        IdList lostRemovals = resolveLost(references.lostRemovals(), edit);
        IdList lostFormats = resolveLost(references.lostFormats(), edit);
        Address lostAddress = references.lostNeighbor();
        IdList lostNeighbor = lostAddress == null || lostAddress.length() != 1
                ? null
                : window.resolveAddress(lostAddress, edit.client);
        Action action = createAction(edit, declaration, changes, screen, removed.concat(lostRemovals));
        edit.screen = isAsLogged ? after : screen.applyDelta(outline, edit.inserted);
        var reader = new HunkReader(window, action);
        List<Hunk> hunks = reader.readHunks(changes, screen, edit.screen, lostNeighbor);
        reader.addLoggedNeighbors(edit.changes, before, after);
        if (outline.getFormattedLength() == 0 && edit.delta.getFormattedLength() > 0) {
            hunks.addAll(reader.readHunks(
                    edit.changes.stream().filter(Change::isFormat).toList(), before, after, null));
        }
        if (!lostRemovals.isEmpty()) {
            hunks.add(new Hunk(action, -1));
            hunks.get(hunks.size() - 1).removed = lostRemovals;
        }
        if (!lostFormats.isEmpty()) {
            hunks.add(new Hunk(action, -1));
            hunks.get(hunks.size() - 1).formatted = lostFormats;
        }
        edit.action = action;
        edit.screenBefore = screen;
        recordTyping(
                action, references.sources().isEmpty() && hunks.size() == 1 ? hunks.get(0).screenEnds : IdList.EMPTY);
        setHunks(action, hunks);
        return new DeclaredAction(action, screen, hunks, true, action.seenSeq() >= window.baseSeq);
    }

    private Action createAction(
            Edit edit, Declaration declaration, List<Change> changes, IdRope screen, IdList removed) {
        long screenSeq = Math.min(declaration.screenSeq(), edit.seq - 1);
        return new Action(
                edit,
                Math.min(declaration.seenSeq(), screenSeq),
                screenSeq,
                limitReadableSeq(declaration.getCheckedReadableSeq(), edit),
                limitReadableSeq(declaration.firstReadableSeq(), edit),
                declaration.isOpaque(),
                declaration.isUndo(),
                declaration.isContinuation(),
                changes,
                removed,
                listChanged(changes, screen, true));
    }

    private void setHunks(Action action, List<Hunk> hunks) {
        Edit edit = action.edit();
        edit.setHunks(hunks);
        if (edit.runStart == edit) {
            edit.seenNeighbors = window.selectSeen(hunks.get(0).neighbors, edit, action.seenSeq());
        }
    }

    /** {@code ends} are the characters beside the action if it is one replacement by new text, and otherwise empty. */
    private void recordTyping(Action action, IdList ends) {
        Edit edit = action.edit();
        if (edit.seq < window.getHeadSeq()) {
            window.fragmentCache.clear();
        }
        edit.keyEnds = ends;
        edit.isTyping = !ends.isEmpty() && isTyping(action);
        edit.firstKeySeq = edit.seq;
        edit.runStart = edit.isTyping ? edit : null;
        Edit previous = edit.previousOwnEdit;
        if (previous != null && previous.isTyping && edit.isKeyAfter(previous.inserted, previous.keyEnds)) {
            edit.firstKeySeq = previous.firstKeySeq;
            // If other text has come between two keys, the second may be aimed at it.
            boolean isInRun = previous.action != null
                    && previous.action.seenSeq() == action.seenSeq()
                    && (previous.inserted.isEmpty()
                            || previous.inserted.getLastId() == ends.getFirstId()
                            || !action.removed().isEmpty());
            edit.runStart = isInRun ? previous.runStart : edit;
        }
    }

    private boolean isTyping(Action action) {
        IdList removed = action.removed();
        if (removed.getLength() > ConflictDetector.MAX_WORD_LENGTH) {
            return false;
        }
        for (int run = 0; run < removed.getRunCount(); run++) {
            Edit origin = window.findEdit(Window.getOriginSeq(removed.getRunStart(run)));
            if (origin == null
                    || origin.client != action.edit().client
                    || origin.seq <= action.seenSeq()
                    || !origin.isTyping) {
                return false;
            }
        }
        return isKey(action.edit())
                || !window.readText(removed, 0).isBlank()
                || (action.isContinuation() && followsKeys(action));
    }

    private static boolean isKey(Edit edit) {
        String text = edit.insertedText;
        return text.isEmpty() || text.length() == Character.charCount(text.codePointAt(0));
    }

    /** Composed keys closely follow others. A continuation can also be a paste after a paste, or after a pause. */
    private static boolean followsKeys(Action action) {
        Edit previous = action.edit().previousOwnEdit;
        return previous != null
                && previous.seq > action.seenSeq()
                && (isKey(previous) || (previous.action != null && previous.action.isContinuation()));
    }

    private IdList listChanged(List<Change> changes, IdRope base, boolean isFormat) {
        var changed = new IdList.Builder();
        for (Change change : changes) {
            if (change.isFormat() == isFormat) {
                changed.addAll(base.slice(change.index(), change.getEndIndex()));
            }
        }
        return changed.build();
    }

    private boolean wereRemoved(IdList ids) {
        boolean[] wereRemoved = {true};
        window.removals.visitRuns(ids, (startId, endId, removal) -> wereRemoved[0] &= removal != null);
        return wereRemoved[0];
    }

    private IdList resolveLost(List<Address> addresses, Edit edit) {
        var lost = new IdList.Builder();
        long runCount = 0;
        for (Address address : addresses) {
            IdList ids = runCount > MAX_LOST_RUN_COUNT ? null : window.resolveAddress(address, edit.client);
            if (ids != null && lost.getLength() <= Schema.MAX_DOCUMENT_LENGTH) {
                runCount += ids.getRunCount();
                lost.addAll(ids);
            }
        }
        return lost.build();
    }
}
