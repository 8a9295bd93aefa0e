package dev.lattice.conflict;

import dev.lattice.conflict.OpenConflict.Wording;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a passage from the screen of each party, after its last colliding edit. */
final class Wordings {
    static final int MAX_WORDING_LENGTH = 16_384;

    /** With more clients, hardly any screen is free of a merge. */
    private static final int MAX_PARTY_COUNT = 8;

    /** How far from its hunk a passage is sought on a screen, at first. */
    private static final int SEARCH_RADIUS = 64;

    private static final Match NO_MATCH = new Match(null, IdList.EMPTY);

    /** The inputs of a search for the text between a passage's neighbors. {@code screen} is compared by identity. */
    private record Search(Party party, @Nullable IdRope screen, IdList left, long rightId, int passageLength) {}

    /** {@code view} is the searched part of the screen. */
    private record Match(@Nullable IdList wording, IdList view) {}

    private final Window window;
    private final Disputes disputes;

    /** The searches of the current listing and of the one before it. Most passages do not change between two. */
    private Map<Search, Match> matches = new HashMap<>();

    private Map<Search, Match> previousMatches = Map.of();

    /** Whether the running search has read disputes, so that its result cannot be cached. */
    private boolean dependsOnDisputes;

    Wordings(Window window, Disputes disputes) {
        this.window = window;
        this.disputes = disputes;
    }

    /** Evicts the searches that the last listing has not used. */
    void startListing() {
        previousMatches = matches;
        matches = new HashMap<>();
    }

    /** Must follow an entry with originals, which replace the actions of earlier entries. */
    void clearCache() {
        matches.clear();
    }

    List<Wording> listWordings(Passage passage) {
        int length = passage.end() - passage.start();
        if (length > MAX_WORDING_LENGTH
                || passage.parties().size() > MAX_PARTY_COUNT
                || passage.end() == window.getHead().getLength()) {
            return List.of();
        }
        IdList ids = window.getHead().slice(passage.start(), passage.end());
        List<Wording> wordings = new ArrayList<>();
        boolean offersChange = false;
        for (Party party : passage.parties().stream()
                .sorted(Comparator.comparingLong(Party::editSeq))
                .toList()) {
            IdList wording = findWording(party, passage, ids);
            if (wording != null) {
                offersChange |= !wording.equals(ids);
                wordings.add(new Wording(
                        party.client().user(),
                        DeltaCodec.encode(readContent(wording, passage, ids)),
                        listReaders(wording, party, passage)));
            }
        }
        return offersChange ? wordings : List.of();
    }

    private @Nullable IdList findWording(Party party, Passage passage, IdList ids) {
        Edit edit = window.findEdit(party.editSeq());
        // A repair has a user, but its result was on no screen.
        if (edit == null || party.screenIndex() < 0 || edit.isRepair()) {
            return null;
        }
        IdList left = window.getHead().slice(passage.start() - 1, passage.start());
        long rightId = window.getHead().slice(passage.end(), passage.end() + 1).getFirstId();
        if (isNeverInView(rightId, party) || (!left.isEmpty() && isNeverInView(left.getFirstId(), party))) {
            return null;
        }
        var search = new Search(party, edit.screen, left, rightId, ids.getLength());
        Match match = previousMatches.get(search);
        dependsOnDisputes = false;
        match = match == null ? searchScreen(window.peekScreen(edit), search) : match;
        if (!dependsOnDisputes) {
            matches.put(search, match);
        }
        IdList wording = match.wording;
        return wording != null
                        && isOffered(wording, party, ids, match.view)
                        && !revertsLaterEdit(wording, party, passage, ids)
                ? wording
                : null;
    }

    /** No search can find a character that was inserted later, or an unseen key. */
    private boolean isNeverInView(long id, Party party) {
        Edit origin = findUnseenOrigin(id, party);
        return Window.getOriginSeq(id) > party.editSeq() || (origin != null && origin.isTyping);
    }

    /** Returns the edit that first inserted {@code id}, if it is of another client and {@code party} had not seen it. */
    private @Nullable Edit findUnseenOrigin(long id, Party party) {
        long seq = Window.getOriginSeq(id);
        Edit origin = seq > party.seenSeq() ? window.findEdit(seq) : null;
        return origin == null || origin.client.equals(party.client()) ? null : origin;
    }

    private Match searchScreen(IdRope screen, Search search) {
        Party party = search.party;
        for (int radius = SEARCH_RADIUS + search.passageLength; ; radius *= 16) {
            int searchStart = Math.max(0, party.screenIndex() - radius);
            IdList view = removeUnseenInserts(screen.slice(searchStart, party.screenIndex() + radius), party);
            window.work.addUnits(view.getRunCount());
            int start = search.left.isEmpty() ? 0 : view.indexOf(search.left.getFirstId()) + 1;
            int end = view.indexOf(search.rightId);
            if ((search.left.isEmpty() ? searchStart == 0 : start > 0) && end >= 0) {
                return start <= end ? new Match(view.slice(start, end), view) : NO_MATCH;
            }
            if (radius > MAX_WORDING_LENGTH || view.getRunCount() > MAX_WORDING_LENGTH / 16) {
                return NO_MATCH;
            }
        }
    }

    /** Removes what others have only just inserted, unless that has replaced text which the party meant to keep. */
    private IdList removeUnseenInserts(IdList view, Party party) {
        var kept = new IdList.Builder();
        for (int run = 0; run < view.getRunCount(); run++) {
            Edit origin = findUnseenOrigin(view.getRunStart(run), party);
            boolean isRemoved = origin != null
                    && origin.action != null
                    && (origin.isTyping || isRemovedBy(origin.action.removed(), party));
            kept.addRun(view.getRunStart(run), isRemoved ? view.getRunStart(run) : view.getRunEnd(run));
        }
        return kept.build();
    }

    private boolean isRemovedBy(IdList ids, Party party) {
        boolean[] isRemoved = {!ids.isEmpty() && ids.getRunCount() <= SEARCH_RADIUS};
        dependsOnDisputes |= isRemoved[0];
        disputes.runs.visitRuns(
                isRemoved[0] ? ids : IdList.EMPTY,
                (startId, endId, dispute) -> isRemoved[0] &= dispute != null
                        && (dispute.faults() & Dispute.LOST_CHANGE) != 0
                        && dispute.parties().stream()
                                .anyMatch(other -> other.client().equals(party.client())));
        return isRemoved[0];
    }

    /** A wording must not have text that its party had not seen, nor repeat or remove text that has moved. */
    private boolean isOffered(IdList wording, Party party, IdList ids, IdList view) {
        return wording.getLength() <= MAX_WORDING_LENGTH
                && window.selectSeen(wording, window.getEdit(party.editSeq()), party.seenSeq())
                                .getLength()
                        >= wording.getLength()
                && window.selectPresent(wording).subtract(ids).isEmpty()
                && ids.intersect(view).subtract(wording).isEmpty();
    }

    /** Returns whether choosing {@code wording} would revert an edit whose author had seen that of {@code party}. */
    private boolean revertsLaterEdit(IdList wording, Party party, Passage passage, IdList ids) {
        List<Edit> edits = new ArrayList<>();
        window.removals.visitRuns(wording, (startId, endId, removal) -> {
            if (removal != null && removal.isAbsent()) {
                edits.add(window.getEdit(removal.seq()));
            }
        });
        IdList surplus = ids.subtract(wording);
        for (int run = 0; run < surplus.getRunCount(); run++) {
            Edit origin = window.findEdit(Window.getOriginSeq(surplus.getRunStart(run)));
            if (origin != null
                    && passage.parties().stream()
                            .noneMatch(
                                    other -> other.client().equals(origin.client) && other.editSeq() >= origin.seq)) {
                edits.add(origin);
            }
        }
        return edits.stream()
                .anyMatch(edit -> edit.seq > party.editSeq()
                        && (edit.client.equals(party.client())
                                || (edit.action != null && edit.action.seenSeq() >= party.editSeq())));
    }

    /** Present characters have their current formats, so that a choice loses none. */
    private Delta readContent(IdList wording, Passage passage, IdList ids) {
        DeltaBuilder content = Delta.builder();
        window.removals.visitRuns(wording, (startId, endId, removal) -> {
            if (removal != null && removal.isAbsent()) {
                removal.readContent(startId, endId).getComponents().forEach(content::append);
                return;
            }
            for (long id = startId; id < endId; ) {
                int index = ids.indexOf(id);
                IdList run = ids.slice(index, index + (int) (endId - id));
                int length = (int) (run.getRunEnd(0) - id);
                window.content
                        .getSlice(passage.start() + index, passage.start() + index + length)
                        .getComponents()
                        .forEach(content::append);
                id += length;
            }
        });
        return content.build();
    }

    /** Returns the users of the passage who may read a version with each deleted character of {@code wording}, which is that of {@code author}. */
    private Set<String> listReaders(IdList wording, Party author, Passage passage) {
        return passage.parties().stream()
                .filter(party -> {
                    IdList hidden = window.selectHidden(wording, Math.max(party.seenSeq(), party.readableSeq()));
                    return party.editSeq() > 0 && (hidden.isEmpty() || (party == author && hasRead(party, hidden)));
                })
                .map(party -> party.client().user())
                .collect(Collectors.toUnmodifiableSet());
    }

    /**
     * Returns whether {@code party} read the characters {@code deleted} of its screen before its access was interrupted. Their links may
     * have been set since.
     */
    private boolean hasRead(Party party, IdList deleted) {
        Action action = window.getEdit(party.editSeq()).action;
        boolean[] hasRead = {action != null && action.readableSeq() < action.firstReadableSeq()};
        window.removals.visitRuns(
                deleted,
                (startId, endId, removal) -> hasRead[0] &= removal != null
                        && removal.readContent(startId, endId).getComponents().stream()
                                .noneMatch(component -> component.attributes().hasValue("link")));
        return hasRead[0];
    }
}
