package dev.lattice.sequencer.link;

import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Participant;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.link.SelectionHistory.Selection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The participants of one document, merged from its subscriptions. Only the selections of the listed ones follow the
 * entries, so an entry's cost does not grow with the audience.
 */
final class ParticipantList {
    /** Later participants wait until others leave, which keeps a large room's bytes linear in its size. */
    static final int MAX_LISTED_COUNT = 1_000;

    /** The time in which the clients of a lost gateway or owner are back, by promise 4. */
    static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The time in which a client that has changed its gateway reports there. */
    private static final long DEPARTURE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** A broadcast costs a write for each participant, so this limits a room to 1,000 writes/s. */
    private static final long INTERVAL_PER_PARTICIPANT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Entries are retained for one to two of these, for reports that were in flight. */
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Selections are advanced after this many entries, which bounds one pass to about a millisecond. */
    private static final int MAX_PENDING_ENTRY_COUNT = 64;

    private static final class Member {
        final Participant.Key key;
        final long authorHash;
        String name = "";
        Selection selection = new Selection(0, 0, 0);

        /** The source of the last report, or null once that has lost the client. */
        @Nullable
        Subscription source;

        boolean hasChangedSource;
        boolean needsReport;
        EventLoop.@Nullable Timer removalTimer;

        /** Null after a change. Every newcomer gets the list, and in most documents nobody moves between two of them. */
        byte @Nullable [] encoded;

        Member(Participant.Key key, long authorHash) {
            this.key = key;
            this.authorHash = authorHash;
        }

        void cancelRemoval() {
            if (removalTimer != null) {
                removalTimer.cancel();
                removalTimer = null;
            }
        }
    }

    private final EventLoop loop;
    private final SelectionHistory history;
    private final Consumer<List<byte[]>> broadcastChanges;
    private final Runnable onRemoval;
    private final Map<Participant.Key, Member> members = new LinkedHashMap<>(4);
    private final Set<Member> unlistedMembers = new LinkedHashSet<>(0);
    private final Map<Participant.Key, Member> changedMembers = new LinkedHashMap<>(2);
    private EventLoop.@Nullable Timer broadcastTimer;
    private long nextBroadcastNanos;
    private long nextTrimNanos;
    private long seqAtLastTrim;
    private long advancedSeq;

    ParticipantList(EventLoop loop, long seq, Consumer<List<byte[]>> broadcastChanges, Runnable onRemoval) {
        this.loop = loop;
        this.history = new SelectionHistory(seq);
        this.broadcastChanges = broadcastChanges;
        this.onRemoval = onRemoval;
        nextBroadcastNanos = loop.getNanoTime();
        nextTrimNanos = nextBroadcastNanos;
        advancedSeq = seq;
    }

    boolean isEmpty() {
        return members.isEmpty();
    }

    long getSeq() {
        return history.getSeq();
    }

    long getTransformCount() {
        return history.getTransformCount();
    }

    /** Adds the encoded entries that end at {@code lastSeq}. They may start later than after {@link #getSeq}. */
    void addEntries(long lastSeq, List<byte[]> entries) {
        if (lastSeq - entries.size() > getSeq()) {
            skipEntries(lastSeq);
            return;
        }
        for (byte[] entry : entries) {
            if (!history.tryAddEntry(entry)) {
                skipEntries(lastSeq);
                return;
            }
        }
        long nowNanos = loop.getNanoTime();
        if (nowNanos >= nextTrimNanos) {
            nextTrimNanos = nowNanos + RETENTION_NANOS;
            advanceListedSelections();
            history.discardEntries(seqAtLastTrim);
            seqAtLastTrim = lastSeq;
        } else if (lastSeq - advancedSeq >= MAX_PENDING_ENTRY_COUNT) {
            advanceListedSelections();
        }
    }

    void applyReports(Subscription source, List<byte[]> reports) {
        for (byte[] encoded : reports) {
            Participant report = Participant.readFrom(new ByteReader(encoded));
            Member member = members.get(report.getKey());
            if (report.present()) {
                // A participant and an entry start with the same two fields.
                applySelection(
                        member == null ? addMember(report.getKey(), Entry.hashAuthor(encoded)) : member,
                        source,
                        report);
            } else if (member != null && member.source == source) {
                scheduleRemoval(member, DEPARTURE_DELAY_NANOS);
            }
        }
    }

    void removeSubscription(Subscription subscription) {
        for (Member member : members.values()) {
            if (member.source == subscription) {
                scheduleRemoval(member, RECOVERY_NANOS);
            }
        }
    }

    List<byte[]> encodeParticipants() {
        return streamListedMembers().map(this::encodeMember).toList();
    }

    void close() {
        members.values().forEach(Member::cancelRemoval);
        if (broadcastTimer != null) {
            broadcastTimer.cancel();
        }
    }

    private Member addMember(Participant.Key key, long authorHash) {
        var member = new Member(key, authorHash);
        members.put(key, member);
        if (members.size() > MAX_LISTED_COUNT) {
            unlistedMembers.add(member);
        }
        markChanged(member);
        return member;
    }

    private void applySelection(Member member, Subscription source, Participant report) {
        member.cancelRemoval();
        member.hasChangedSource |= member.source != null && member.source != source;
        member.source = source;
        var reported = new Selection(
                Math.min(report.seq(), getSeq()),
                Math.min(report.anchor(), Schema.MAX_DOCUMENT_LENGTH),
                Math.min(report.head(), Schema.MAX_DOCUMENT_LENGTH));
        if (unlistedMembers.contains(member)) {
            member.selection = reported;
            member.name = report.name();
            member.needsReport = false;
            return;
        }
        Selection selection = history.advanceSelection(reported, member.authorHash);
        advanceSelection(member);
        member.encoded = member.needsReport ? null : member.encoded;
        member.needsReport = selection.seq() < getSeq();
        // This drops the keepalives and introductions of clients that still send them.
        if (member.needsReport
                || !selection.equals(member.selection)
                || !report.name().equals(member.name)) {
            member.selection = selection;
            member.name = report.name();
            markChanged(member);
        }
    }

    private void skipEntries(long lastSeq) {
        advanceListedSelections();
        history.skipEntries(lastSeq);
        streamListedMembers().forEach(this::requestReport);
    }

    private void scheduleRemoval(Member member, long delayNanos) {
        member.source = null;
        if (member.hasChangedSource) {
            // The last report may have come late, from a connection that the client had already replaced.
            requestReport(member);
        }
        member.removalTimer = loop.schedule(delayNanos + getIntervalNanos(), () -> removeMember(member));
    }

    private void removeMember(Member member) {
        markChanged(member);
        members.remove(member.key);
        if (!unlistedMembers.remove(member) && !unlistedMembers.isEmpty()) {
            Member next = unlistedMembers.iterator().next();
            unlistedMembers.remove(next);
            advanceSelection(next);
            next.needsReport |= next.selection.seq() < getSeq();
            markChanged(next);
        }
        onRemoval.run();
    }

    private void requestReport(Member member) {
        member.needsReport = true;
        markChanged(member);
    }

    private void markChanged(Member member) {
        member.encoded = null;
        if (unlistedMembers.contains(member)) {
            return;
        }
        changedMembers.put(member.key, member);
        if (broadcastTimer == null) {
            broadcastTimer = loop.schedule(Math.max(0, nextBroadcastNanos - loop.getNanoTime()), this::sendChanges);
        }
    }

    private void sendChanges() {
        broadcastTimer = null;
        nextBroadcastNanos = loop.getNanoTime() + getIntervalNanos();
        List<byte[]> changes =
                changedMembers.values().stream().map(this::encodeMember).toList();
        changedMembers.clear();
        broadcastChanges.accept(changes);
    }

    private long getIntervalNanos() {
        return members.size() * INTERVAL_PER_PARTICIPANT_NANOS;
    }

    private Stream<Member> streamListedMembers() {
        return members.values().stream().limit(MAX_LISTED_COUNT);
    }

    private void advanceListedSelections() {
        int count = 0;
        for (var iterator = members.values().iterator(); count++ < MAX_LISTED_COUNT && iterator.hasNext(); ) {
            advanceSelection(iterator.next());
        }
        advancedSeq = getSeq();
    }

    private void advanceSelection(Member member) {
        Selection selection = history.advanceSelection(member.selection, member.authorHash);
        if (!selection.equals(member.selection)) {
            member.selection = selection;
            member.encoded = null;
        }
    }

    private byte[] encodeMember(Member member) {
        advanceSelection(member);
        if (member.encoded != null) {
            return member.encoded;
        }
        Selection selection = member.selection;
        boolean isPresent = members.get(member.key) == member;
        member.encoded = new Participant(
                        member.key.user(),
                        member.key.clientId(),
                        member.name,
                        isPresent,
                        selection.seq(),
                        selection.anchor(),
                        selection.head(),
                        member.needsReport)
                .toBytes();
        return member.encoded;
    }
}
