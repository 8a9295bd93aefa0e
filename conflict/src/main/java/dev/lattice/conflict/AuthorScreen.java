package dev.lattice.conflict;

import dev.lattice.conflict.Fragments.Fragment;
import dev.lattice.ot.WordBoundaries;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The screen around one hunk, with and without the text that its author had not seen. */
final class AuthorScreen {
    private final Window window;
    private final Hunk hunk;
    private final boolean isNearChange;
    private List<LongSet> seenViews = List.of();

    /** @param isNearChange for an undo, whether another client may have changed the text beside it since its step */
    AuthorScreen(Window window, Hunk hunk, boolean isNearChange) {
        this.window = window;
        this.hunk = hunk;
        this.isNearChange = isNearChange;
    }

    boolean isOwnAndRecent(@Nullable Edit edit) {
        return edit != null && edit.client == hunk.getEdit().client && edit.seq > hunk.action.seenSeq();
    }

    boolean hasOnlyOrigins(Fragment fragment, Predicate<@Nullable Edit> isAccepted) {
        return Arrays.stream(fragment.ids().toArray())
                .mapToObj(id -> window.findEdit(Window.getOriginSeq(id)))
                .allMatch(isAccepted);
    }

    /**
     * Returns whether only text that the author has not seen delimits {@code fragment}. All newlines are alike, so a triple does not tell
     * whether its newline was seen. Inserted keys may meet such a newline, and such text may end a word that is being typed or pasted.
     */
    boolean dependsOnUnseenText(Fragment fragment) {
        boolean hasUncheckedEnd = fragment.fault() == Dispute.UNWRITTEN_TRIPLE
                ? fragment.ids().getLength() < 3 && (!hunk.getEdit().isTyping || hunk.inserted.isEmpty())
                : !(hunk.hasReturned()
                                && !hunk.action.isUndo()
                                && fragment.ids().overlaps(hunk.inserted))
                        && (!hunk.getEdit().isTyping
                                || (hunk.inserted.isEmpty()
                                        && hasOnlyOrigins(fragment, origin -> !isOwnAndRecent(origin))));
        boolean isAtUnseenText = hasUncheckedEnd && adjoinsUnseenText(fragment);
        if (hunk.action.isUndo()
                && new UndoneStep(window, hunk).hasNewFragment(fragment, isAtUnseenText || isNearChange)) {
            return true;
        } else if (!isAtUnseenText) {
            return false;
        }
        if (seenViews.isEmpty()) {
            // Text that others have cut and pasted since may have been at this position all along.
            seenViews = List.of(
                    listScreenHashes(ids -> window.selectSeen(ids, hunk.getEdit(), hunk.action.seenSeq())),
                    listScreenHashes(this::removeUnseenOrigins));
        }
        return !seenViews.stream().allMatch(hashes -> hashes.contains(fragment.hash()));
    }

    private IdList removeUnseenOrigins(IdList ids) {
        var kept = new IdList.Builder();
        for (int run = 0; run < ids.getRunCount(); run++) {
            long seq = Window.getOriginSeq(ids.getRunStart(run));
            Edit origin = seq > hunk.action.seenSeq() ? window.findEdit(seq) : null;
            if (origin == null || origin.client == hunk.getEdit().client) {
                kept.addRun(ids.getRunStart(run), ids.getRunEnd(run));
            }
        }
        return kept.build();
    }

    private boolean adjoinsUnseenText(Fragment fragment) {
        if (hunk.action.screenSeq() <= hunk.action.seenSeq()) {
            return false;
        }
        IdRope screen = window.getScreen(hunk.getEdit());
        int length = fragment.marked().getLength();
        for (int index : WrittenText.listEnds(hunk.screenIndex, hunk.screenIndex + hunk.inserted.getLength())) {
            int start = Math.max(0, index - Fragments.LONG_RADIUS);
            int offset = screen.slice(start, index + Fragments.LONG_RADIUS)
                    .indexOf(fragment.marked().getFirstId());
            IdList context = offset < 0
                    ? IdList.EMPTY
                    : screen.slice(
                            start + offset - WordBoundaries.CONTEXT_LENGTH,
                            start + offset + length + WordBoundaries.CONTEXT_LENGTH);
            if (window.selectSeen(context, hunk.getEdit(), hunk.action.seenSeq())
                            .getLength()
                    < context.getLength()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the fragments around the hunk on its screen, of the characters that {@code filter} keeps. */
    LongSet listScreenHashes(@Nullable UnaryOperator<IdList> filter) {
        var hashes = new LongSet();
        var reader = new Fragments(window, hunk.action.readableSeq());
        for (int index : WrittenText.listEnds(hunk.screenIndex, hunk.screenIndex + hunk.inserted.getLength())) {
            reader.addHashes(window.getScreen(hunk.getEdit()), index, filter, hashes);
        }
        return hashes;
    }
}
