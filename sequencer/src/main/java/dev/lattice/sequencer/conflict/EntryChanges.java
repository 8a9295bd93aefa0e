package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.Job;
import dev.lattice.store.ConflictReader;
import dev.lattice.store.CutPassage;
import dev.lattice.store.DocumentReader;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One entry, indexed so that a mark visits only the changes at its passage. Indexes are in the version before it. */
final class EntryChanges {
    /** Allows every mark that a table can hold to scan the entry's text, so only repetitive text reaches the limit. */
    private static final int MAX_COST_PER_CHARACTER = 128;

    /** Allows a table's marks to compare their contexts with each other's passages, if all are equal. */
    private static final int MIN_COST_LIMIT = 4_000_000;

    private static final int DECODED_BYTES_PER_COST = 8;

    /** A client has the changed marks this long after its edit is logged. */
    private static final int ANNOUNCEMENT_DELAY_MILLIS = 2000;

    final long seq;
    final String user;

    /** The version that the entry restores, or {@link Long#MAX_VALUE}. */
    final long restoredSeq;

    /** The changes that insert text. */
    final List<TextChange> inserts;

    /** Bounds the searches of all marks in this entry. */
    final CostMeter meter;

    /** Bounds those of {@link OpenPeriods}. */
    final CostMeter periodMeter;

    private final Entry entry;
    private final List<TextChange> changes;
    private final List<TextChange> formats;

    /** Element {@code n} is the length change of the first {@code n} changes. */
    private final int[] offsets;

    private final DocumentReader reader;
    private final ConflictReader conflicts;
    private final VersionCursor versions;
    private final IdentityHashMap<TextChange, String> deletedTexts = new IdentityHashMap<>(1);
    private final IdentityHashMap<String, Integer> textHashes = new IdentityHashMap<>(1);
    private @Nullable InsertFilter insertFilter;
    private @Nullable RecentPastes recentPastes;
    private @Nullable RestoredVersion restoredVersion;
    private @Nullable DocumentText base;
    private @Nullable DocumentText result;
    private @Nullable String firstReadableText;

    /** See {@link ConflictReader#findFirstReadableSeq}. Negative until it is read. */
    private long firstReadableSeq = -1;

    EntryChanges(DocumentReader reader, ConflictReader conflicts, VersionCursor versions, long seq, Entry entry) {
        this.reader = reader;
        this.conflicts = conflicts;
        this.versions = versions;
        this.seq = seq;
        this.entry = entry;
        user = entry.user();
        restoredSeq = RestoreClientId.parseClientId(entry.clientId())
                .map(RestoreClientId::seq)
                .orElse(Long.MAX_VALUE);
        Delta delta = DeltaCodec.decode(entry.delta());
        changes = TextChange.listChanges(delta);
        formats = TextChange.listFormats(delta);
        inserts = changes.stream().filter(change -> !change.text().isEmpty()).toList();
        offsets = new int[changes.size() + 1];
        for (int index = 0; index < changes.size(); index++) {
            offsets[index + 1] = offsets[index] + changes.get(index).getLengthChange();
        }
        long changedLength = 2L * delta.getInsertedLength() - delta.getLengthChange();
        meter = new CostMeter(
                Job.createUnmetered(user),
                Math.min(CostMeter.MAX_COST, MIN_COST_LIMIT + MAX_COST_PER_CHARACTER * changedLength));
        periodMeter = new CostMeter(Job.createUnmetered(user), MIN_COST_LIMIT);
    }

    /** Returns the work that the marks have spent on this entry. */
    long getCost() {
        return entry.delta().length / DECODED_BYTES_PER_COST + meter.getCost() + periodMeter.getCost();
    }

    /** Returns the changes in or next to {@code [start, end)}. */
    List<TextChange> listChangesAt(int start, int end) {
        return changes.subList(
                countWhile(changes, change -> change.end() < start),
                countWhile(changes, change -> change.start() <= end));
    }

    /** Returns the length change of the changes that end before {@code index}. */
    int getOffset(int index) {
        return offsets[countWhile(changes, change -> change.end() < index)];
    }

    /** Returns the index of the text of {@code change} in the version after the entry. */
    int getResultIndex(TextChange change) {
        return change.start() + getOffset(change.start());
    }

    /** Returns whether the entry inserts more than one keystroke does. */
    boolean hasPaste() {
        return inserts.size() > 1
                || (inserts.size() == 1 && inserts.get(0).text().length() > 1);
    }

    /** Returns false only if no insert contains {@code text}. It scans no insert more than once for all calls. */
    boolean mayInsertText(String text) {
        if (insertFilter == null) {
            insertFilter = new InsertFilter(inserts);
        }
        return insertFilter.mayContainText(text);
    }

    boolean hasFormatIn(int start, int end) {
        int index = countWhile(formats, format -> format.end() <= start);
        return start < end && index < formats.size() && formats.get(index).start() < end;
    }

    /** Returns the version before the entry. Blocks. */
    DocumentText readBase() {
        if (base == null) {
            base = versions.readVersion(reader, seq - 1);
        }
        return base;
    }

    /** Returns the version after the entry. Blocks. */
    DocumentText readResult() {
        if (result == null) {
            // The cursor is cheap only in ascending order.
            readBase();
            result = versions.readVersion(reader, seq);
        }
        return result;
    }

    /** Blocks. */
    String readEarlierText(long versionSeq) {
        return new DocumentText(reader.readContent(versionSeq)).toString();
    }

    /** Returns the first version that the entry's user may read. Call it only if an earlier one {@link #isHidden}. Blocks. */
    String readFirstReadableText() {
        if (firstReadableText == null) {
            firstReadableText = readEarlierText(Math.min(readFirstReadableSeq(), seq - 1));
        }
        return firstReadableText;
    }

    /** Returns whether the entry's user has shown that it may read the text that was deleted with {@code cut}. Blocks. */
    boolean knowsContext(CutPassage cut) {
        return user.equals(cut.user()) || (readFirstReadableSeq() != 0 && !isHidden(cut.baseSeq()));
    }

    /** Returns whether the entry's user has shown that it may read every version. Blocks. */
    boolean knowsHistory() {
        return readFirstReadableSeq() == 1;
    }

    /** Returns whether that user's access is logged, and begins after version {@code versionSeq}. Blocks. */
    boolean isHidden(long versionSeq) {
        return versionSeq < seq - 1 && versionSeq < readFirstReadableSeq();
    }

    /** Returns whether the entry's client may not have had the marks of entry {@code earlierSeq}. Blocks. */
    boolean mayPrecedeMarksOf(long earlierSeq) {
        if (earlierSeq == 0 || readFirstReadableSeq() == 0 || conflicts.findBaseSeq(seq) < earlierSeq) {
            return true;
        }
        boolean[] isSameBatch = {false};
        reader.visitEntries(earlierSeq - 1, earlierSeq, (entrySeq, earlier) -> {
            isSameBatch[0] = earlier.user().equals(user)
                    && earlier.clientId().equals(entry.clientId())
                    && entry.timeMillis() - earlier.timeMillis() < ANNOUNCEMENT_DELAY_MILLIS;
            return false;
        });
        return isSameBatch[0];
    }

    /** Returns the time from entry {@code earlierSeq} to this one. Blocks. */
    long readMillisSince(long earlierSeq) {
        long[] earlierMillis = {entry.timeMillis()};
        reader.visitEntries(earlierSeq - 1, earlierSeq, (entrySeq, earlier) -> {
            earlierMillis[0] = earlier.timeMillis();
            return false;
        });
        return entry.timeMillis() - earlierMillis[0];
    }

    /** Returns the version that the entry restores, or null if it is no restore or its user had not seen {@code seenSeq}. Blocks. */
    @Nullable
    RestoredVersion readRestoredVersion(long seenSeq) {
        if (RestoreClientId.parseClientId(entry.clientId())
                .filter(restore -> restore.seq() < seq && restore.baseSeq() >= seenSeq)
                .isEmpty()) {
            return null;
        } else if (restoredVersion == null) {
            restoredVersion = new RestoredVersion(reader, restoredSeq, seq);
        }
        return restoredVersion;
    }

    /** Returns the earlier pastes of this entry's user, in the version after it. Blocks. */
    RecentPastes readRecentPastes() {
        if (recentPastes == null) {
            recentPastes =
                    new RecentPastes(reader, user, seq, new CostMeter(Job.createUnmetered(user), MIN_COST_LIMIT));
        }
        return recentPastes;
    }

    /** Blocks. */
    String readDeletedText(TextChange change) {
        return deletedTexts.computeIfAbsent(change, key -> readBase().subSequence(change.start(), change.end()));
    }

    /** Returns a non-negative hash of {@code text} without its spaces. It is stored, and computed once for all marks. */
    int computeHash(String text) {
        return textHashes.computeIfAbsent(
                text,
                key -> Integer.MAX_VALUE
                        & key.chars()
                                .filter(unit -> !DocumentText.isSpace(unit))
                                .reduce(0, (hash, unit) -> 31 * hash + unit));
    }

    private long readFirstReadableSeq() {
        if (firstReadableSeq < 0) {
            firstReadableSeq = conflicts.findFirstReadableSeq(user, seq);
        }
        return firstReadableSeq;
    }

    /** Returns the length of the prefix of {@code sorted} for which {@code condition} holds. */
    private static int countWhile(List<TextChange> sorted, Predicate<TextChange> condition) {
        int low = 0;
        for (int high = sorted.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (condition.test(sorted.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
