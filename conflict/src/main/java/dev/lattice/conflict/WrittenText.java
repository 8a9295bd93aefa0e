package dev.lattice.conflict;

import dev.lattice.conflict.Fragments.Fragment;
import dev.lattice.conflict.Touches.Collision;
import dev.lattice.conflict.Touches.Collisions;
import dev.lattice.ot.WordBoundaries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Disputes the {@link Fragments} that one hunk creates in the log and that nobody wrote, and ends the faults of those that it
 * replaces. A hunk <em>writes</em> the fragments that it creates on its author's screen from characters which that author has seen.
 */
final class WrittenText {
    /** A user who has missed an entry for longer is offline, and cannot adapt to it while typing. */
    private static final long MAX_DISPLAY_DELAY_MILLIS = 2000;

    /** The latest rivals whose fragments count as written. */
    private static final int MAX_RIVAL_COUNT = 6;

    private final Window window;
    private final Disputes disputes;
    private final Hunk hunk;
    private final Collisions found;
    private final AuthorScreen ownScreen;
    private final Set<Long> writtenHashes = new HashSet<>();

    /** How many of the hunk and its latest rivals have added all that they wrote. */
    private int readHunkCount;

    private final Map<Boolean, Boolean> sharesIndexWithTypist = new HashMap<>();

    WrittenText(Window window, Disputes disputes, Hunk hunk, Collisions found) {
        this.window = window;
        this.disputes = disputes;
        this.hunk = hunk;
        this.found = found;
        boolean isNearChange = hunk.action.isUndo()
                && (!found.collisions().isEmpty()
                        || !found.unseenDeletions().isEmpty()
                        || !disputes.selectUnwritten(hunk.ends, dispute -> false)
                                .isEmpty());
        ownScreen = new AuthorScreen(window, hunk, isNearChange);
    }

    /**
     * Returns whether the hunk has created a fragment that nobody wrote.
     *
     * @param endsFaults false unless its edit is the head, and its screen is known
     * @param readUndecided returns the characters whose faults it cannot end
     */
    boolean checkFragments(List<Party> parties, boolean endsFaults, Supplier<IdList> readUndecided) {
        Edit edit = hunk.getEdit();
        List<Fragment> created = listCreatedInLog(null);
        if (!edit.isRepair() && !hunk.hasLostNeighbor) {
            addWritten(hunk, isLoggedAsOnScreen() ? created : listCreatedOnScreen(hunk, false));
        }
        IdList misread = listMisread();
        boolean hasFault = false;
        IdList undecided = null;
        for (Fragment fragment : created) {
            boolean isWord = fragment.fault() == Dispute.UNWRITTEN_WORD;
            boolean isMisread = !(hunk.hasReturned() ? fragment.ids() : fragment.marked())
                    .intersect(misread)
                    .isEmpty();
            if (!(isWord && fragment.isSeparator()) && (isMisread || !isWritten(fragment))) {
                int fault = !isMisread && separatesTypists(fragment, true) ? Dispute.LATE_TRIPLE : fragment.fault();
                disputes.addDispute(fragment.marked(), fault, fragment.isSeparator(), parties);
                hasFault = true;
            } else if (endsFaults) {
                // Text that returns keeps its faults, so the undo of a choice opens its conflict again.
                long lastSeq = found.unseenDeletions().isEmpty() || isOwnTriple(fragment)
                        ? Long.MAX_VALUE
                        : hunk.action.seenSeq();
                IdList rewritten = fragment.marked().subtract(edit.inserted);
                if (undecided == null && disputes.runs.hasValue(rewritten, dispute -> true)) {
                    undecided = readUndecided.get();
                }
                disputes.removeFault(
                        undecided == null ? rewritten : rewritten.subtract(undecided),
                        isWord ? Dispute.UNWRITTEN_WORD : Dispute.UNWRITTEN_TRIPLE | Dispute.LATE_TRIPLE,
                        dispute -> dispute.seq() <= lastSeq);
                renewFault(fragment, parties);
            }
        }
        return hasFault;
    }

    /** A fault that an undo has not ended may be that of the {@code fragment} that it brings back, which no earlier dismissal has accepted. */
    private void renewFault(Fragment fragment, List<Party> parties) {
        IdList marked = hunk.action.isUndo() ? fragment.marked().subtract(hunk.getEdit().inserted) : IdList.EMPTY;
        if (disputes.runs.hasValue(marked, dispute -> (dispute.faults() & fragment.fault()) != 0)) {
            disputes.addDispute(marked, fragment.fault(), fragment.isSeparator(), parties);
        }
    }

    private boolean isOwnTriple(Fragment fragment) {
        return fragment.fault() == Dispute.UNWRITTEN_TRIPLE
                && fragment.ids().getLength() == 3
                && ownScreen.hasOnlyOrigins(fragment, ownScreen::isOwnAndRecent);
    }

    /** Returns whether the edit is one change, around which the log has the characters that its screen had. */
    private boolean isLoggedAsOnScreen() {
        Edit edit = hunk.getEdit();
        Change change = hunk.screenChange;
        if (change == null
                || edit.screen == null
                || edit.action != hunk.action
                || edit.getHunks().size() != 1
                || edit.changes.size() != 1
                || hunk.action.readableSeq() != 0) {
            return false;
        }
        Change logged = edit.changes.get(0);
        int reach = Fragments.SHORT_RADIUS;
        return logged.baseLength() == change.baseLength()
                && hunk.wordParts.getLength() <= reach / 2
                && edit.screen
                        .slice(change.resultIndex() - reach, change.getResultEndIndex() + reach)
                        .equals(window.getVersion(edit.seq)
                                .slice(logged.resultIndex() - reach, logged.getResultEndIndex() + reach));
    }

    /** Returns the characters that the author may have taken for something else, because a change had only just appeared. */
    private IdList listMisread() {
        IdList misread = IdList.EMPTY;
        for (Hunk rival : found.unseenDeletions()) {
            boolean isAimedAtDeleted = hunk.inserted.isEmpty()
                    && !hunk.screenEnds.intersect(rival.neighbors).isEmpty();
            // Two deletions can join words in the log that neither has joined on its screen.
            IdList joined = rival.wordParts.concat(rival.neighbors
                    .subtract(rival.wordParts)
                    .subtract(rival.screenEnds)
                    .subtract(rival.separators));
            misread = misread.concat(hunk.hasReturned() ? rival.ends : isAimedAtDeleted ? rival.neighbors : joined);
        }
        // A composed edit is declared on its last screen, whose words can differ from those that its earlier changes
        // made.

        boolean mayBeComposed = hunk.action.changes().size() > 1 && !hunk.hasReturned();
        var changedWords = new IdList.Builder().addAll(misread);
        for (Collision collision : mayBeComposed ? found.collisions() : List.<Collision>of()) {
            if (collision.rival().getEdit().seq <= hunk.action.screenSeq()) {
                changedWords.addAll(collision.rival().wordParts);
            }
        }
        return changedWords.build();
    }

    private boolean isWritten(Fragment fragment) {
        if (!writtenHashes.contains(fragment.hash()) && readHunkCount == 0) {
            readHunkCount++;
            addTyped(hunk);
        }
        List<Collision> collisions = found.collisions();
        while (!writtenHashes.contains(fragment.hash())
                && readHunkCount <= Math.min(MAX_RIVAL_COUNT, collisions.size())) {
            Hunk rival = collisions.get(collisions.size() - readHunkCount++).rival();
            // The window does not show which of its first characters an earlier rival had seen.
            if (rival.screenChange != null
                    && !rival.hasLostNeighbor
                    // An undo brings back the faults that the text had before its step.
                    && (!rival.action.isUndo() || hunk.getEdit().isRepair())
                    && rival.action.seenSeq() >= window.baseSeq
                    && !Touches.isHiddenFrom(rival, hunk.action)) {
                addWritten(rival, listCreatedOnScreen(rival, false));
                addTyped(rival);
            }
        }
        return writtenHashes.contains(fragment.hash())
                || isEarlierOwnWord(fragment)
                || separatesTypists(fragment, false);
    }

    /** With {@code includesLateKeys}, the other typist may be offline. */
    private boolean separatesTypists(Fragment fragment, boolean includesLateKeys) {
        return fragment.fault() == Dispute.UNWRITTEN_TRIPLE
                && fragment.hasSpace()
                && !isDisputedSpace(fragment)
                && sharesIndexWithTypist.computeIfAbsent(includesLateKeys, this::sharesIndexWithTypist);
    }

    /** Returns whether a key has separated a word on its screen, which its run has typed, from another user's text in the log. */
    private boolean isEarlierOwnWord(Fragment fragment) {
        return fragment.fault() == Dispute.UNWRITTEN_WORD
                && hunk.getEdit().isTyping
                && !hunk.hasLostNeighbor
                && ownScreen.hasOnlyOrigins(
                        fragment, origin -> origin != null && origin.isTyping && ownScreen.isOwnAndRecent(origin))
                && ownScreen.listScreenHashes(null).contains(fragment.hash());
    }

    /** Keys give a space no such fault, so this one has another cause, such as a new line before it. */
    private boolean isDisputedSpace(Fragment triple) {
        Dispute dispute = disputes.runs.get(triple.marked().getFirstId());
        return hunk.getEdit().isTyping
                && dispute != null
                && (dispute.faults() & Dispute.UNWRITTEN_TRIPLE) != 0
                && window.readText(triple.marked(), 0).equals(" ");
    }

    /** Adds what {@code author} writes without the keys of other users that have only just appeared. */
    private void addTyped(Hunk author) {
        if (author.getEdit().isTyping && !author.hasLostNeighbor && hasUnseenKeys(author)) {
            addWritten(author, listCreatedOnScreen(author, true));
        }
    }

    /** Returns whether only the keys of other users keep the hunk's logged fragments from being its own. */
    private boolean sharesIndexWithTypist(boolean includesLateKeys) {
        return hunk.getEdit().isTyping
                && !hunk.getEdit().insertsNewline
                && (!hunk.inserted.isEmpty() || followsOwnKey())
                && listCreatedInLog(ids -> removeUnseenKeys(ids, hunk.action, includesLateKeys)).stream()
                        .allMatch(fragment ->
                                fragment.fault() == Dispute.UNWRITTEN_WORD || writtenHashes.contains(fragment.hash()));
    }

    private boolean followsOwnKey() {
        long leftId = hunk.screenEnds.getFirstId();
        Edit origin = window.findEdit(Window.getOriginSeq(leftId));
        return origin != null && origin.isTyping && origin.client == hunk.getEdit().client && !hasMoved(leftId, origin);
    }

    private IdList removeUnseenKeys(IdList ids, Action action, boolean includesLateKeys) {
        var kept = new IdList.Builder(ids.getRunCount());
        for (int run = 0; run < ids.getRunCount(); run++) {
            long originSeq = Window.getOriginSeq(ids.getRunStart(run));
            Edit origin = originSeq > action.seenSeq() ? window.findEdit(originSeq) : null;
            boolean isUnseenKey = origin != null
                    && origin.isTyping
                    && origin.client != action.edit().client
                    && (includesLateKeys || isOnline(action, origin))
                    && !hasMoved(ids.getRunStart(run), origin);
            boolean isRemoved = origin != null
                    && isUnseenKey
                    && (!origin.insertsNewline || !hasNewline(ids.getRunStart(run), ids.getRunEnd(run), action));
            kept.addRun(ids.getRunStart(run), isRemoved ? ids.getRunStart(run) : ids.getRunEnd(run));
        }
        window.work.addUnits(ids.getRunCount() / 4);
        return kept.build();
    }

    /** A key that was cut and pasted is no longer at its typist's caret. */
    private boolean hasMoved(long id, Edit key) {
        Removal removal = window.removals.get(id);
        Edit paste = removal == null ? null : removal.returnEdit();
        return paste != null && !(paste.client == key.client && paste.action != null && paste.action.isUndo());
    }

    /** Returns whether both were made online, and the author of {@code action} has just received keys from the caret of {@code key}, or is about to. */
    private static boolean isOnline(Action action, Edit key) {
        if (action.edit().isOffline || key.isOffline) {
            return false;
        }
        return (key.firstKeySeq <= action.screenSeq() && action.seenSeq() < action.screenSeq())
                || action.edit().timeMillis - key.timeMillis <= MAX_DISPLAY_DELAY_MILLIS;
    }

    /** Returns false if anything but a typist's correction has deleted such keys, since the author may have written beside them on purpose. */
    private boolean hasUnseenKeys(Hunk author) {
        IdRope screen = author.getEdit().screen;
        if (screen == null) {
            return false;
        }
        IdList ids = screen.slice(
                author.screenIndex - Fragments.SHORT_RADIUS,
                author.screenIndex + author.inserted.getLength() + Fragments.SHORT_RADIUS);
        IdList withoutKeys = removeUnseenKeys(ids, author.action, false);
        return withoutKeys.getLength() < ids.getLength()
                && !window.removals.hasValue(
                        ids.subtract(withoutKeys), removal -> removal.isAbsent() && !isCorrection(removal));
    }

    private boolean isCorrection(Removal removal) {
        Edit deletion = window.getEdit(removal.seq());
        return deletion.isTyping && deletion.action != null && !deletion.action.isUndo();
    }

    private boolean hasNewline(long startId, long endId, Action action) {
        return window.readText(IdList.fromRun(startId, (int) (endId - startId)), action.readableSeq())
                        .indexOf('\n')
                >= 0;
    }

    private void addWritten(Hunk author, List<Fragment> fragments) {
        Action action = author.action;
        AuthorScreen screen =
                author == hunk ? ownScreen : new AuthorScreen(window, author, action.seenSeq() < action.screenSeq());
        for (Fragment fragment : fragments) {
            if (screen.dependsOnUnseenText(fragment)) {
                continue;
            }
            // A rival that only moved a fragment may have moved its fault too.
            boolean isMoved = author != hunk
                    && !hunk.getEdit().isRepair()
                    && author.hasReturned()
                    && author.inserted.containsAll(fragment.ids());
            IdList ids = fragment.ids().subtract(action.edit().getRunNeighbors());
            if (!isMoved
                    && window.selectSeen(ids, action.edit(), action.seenSeq()).getLength() == ids.getLength()) {
                writtenHashes.add(fragment.hash());
            }
        }
    }

    private List<Fragment> listCreatedOnScreen(Hunk author, boolean hidesUnseenKeys) {
        Edit edit = author.getEdit();
        Change change = author.screenChange;
        IdRope before = edit.screenBefore;
        IdRope after = edit.screen;
        if (change == null || edit.action != author.action || before == null || after == null) {
            return List.of();
        }
        Supplier<List<Fragment>> listFragments = () -> listCreated(
                before,
                after,
                author.action.changes(),
                change.resultIndex(),
                change.getResultEndIndex(),
                author.action.readableSeq(),
                hidesUnseenKeys ? ids -> removeUnseenKeys(ids, author.action, false) : null);
        // Hidden text reads differently once it returns.
        return author.action.readableSeq() > window.baseSeq
                ? listFragments.get()
                : window.fragmentCache.getFragments(
                        new FragmentCache.Key(author, before, after, hidesUnseenKeys), listFragments);
    }

    private List<Fragment> listCreatedInLog(@Nullable UnaryOperator<IdList> filter) {
        long seq = hunk.getEdit().seq;
        List<Fragment> fragments = new ArrayList<>();
        for (Change change : hunk.loggedChanges) {
            boolean hasText = change.resultIndex() <= hunk.loggedIndex
                    && hunk.loggedIndex < change.getResultEndIndex()
                    && !hunk.inserted.isEmpty();
            int start = hasText ? hunk.loggedIndex : change.resultIndex();
            int end = hasText ? start + hunk.inserted.getLength() : change.getResultEndIndex();
            if (hasText || change.insertLength() == 0) {
                fragments.addAll(listCreated(
                        window.getVersion(seq - 1),
                        window.getVersion(seq),
                        hunk.getEdit().changes,
                        start,
                        end,
                        0,
                        filter));
            }
        }
        return fragments;
    }

    /** Returns the fragments at {@code start} and {@code end} of {@code after} that {@code before} does not have . */
    private List<Fragment> listCreated(
            IdRope before,
            IdRope after,
            List<Change> changes,
            int start,
            int end,
            long readableSeq,
            @Nullable UnaryOperator<IdList> filter) {
        var reader = new Fragments(window, readableSeq);
        var baseIndexes = new LongSet();
        var knownHashes = new LongSet();
        for (int index : listEnds(start, end)) {
            for (Change change : Change.listNearChanges(changes, index, WordBoundaries.CONTEXT_LENGTH)) {
                for (int baseIndex : listEnds(change.index(), change.getEndIndex())) {
                    if (!change.isFormat() && baseIndexes.add(baseIndex)) {
                        reader.addHashes(before, baseIndex, filter, knownHashes);
                    }
                }
            }
        }
        List<Fragment> created = new ArrayList<>();
        for (int index : listEnds(start, end)) {
            reader.addNewFragments(after, index, filter, knownHashes, created);
        }
        return created;
    }

    static int[] listEnds(int start, int end) {
        return start == end ? new int[] {start} : new int[] {start, end};
    }
}
