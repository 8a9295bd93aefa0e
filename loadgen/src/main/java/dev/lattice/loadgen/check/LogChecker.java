package dev.lattice.loadgen.check;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares a document's log, entry by entry, with what its clients sent, were acknowledged and applied. */
final class LogChecker {
    private final DocumentHistory history;
    private final Violations violations;
    private final Map<String, TypingRecord> typistsByUser = new HashMap<>();
    private final Map<String, Long> lastClientSeqs = new HashMap<>();

    private final Map<String, List<Long>> hiddenSeqsByUser = new HashMap<>();
    private final TextChecker text;

    /** For each seq at which a stream starts or ends, the digests of the log up to there, once it has been read. */
    private final Map<Long, Prefix> prefixes = new HashMap<>();

    private long headSeq;
    private Prefix prefix = new Prefix(0, 0);
    private long typistEntryCount;

    private record Prefix(long entryDigest, long authorDigest) {}

    LogChecker(DocumentHistory history, long afterSeq, Violations violations) {
        this.history = history;
        this.violations = violations;
        headSeq = afterSeq;
        text = new TextChecker(history.overlapsDeletes());
        history.typists().forEach(typist -> typistsByUser.put(typist.getUser(), typist));
        for (ClientHistory client : history.clients()) {
            for (StreamRecord stream : client.streams()) {
                prefixes.put(stream.getSnapshotSeq(), prefix);
                prefixes.put(stream.getLastSeq(), prefix);
            }
        }
    }

    void checkEntry(long seq, Entry entry) {
        if (seq != headSeq + 1) {
            addViolation(Check.ORDER, "the log has seq=" + seq + " after seq=" + headSeq);
        }
        headSeq = seq;
        prefix = new Prefix(
                prefix.entryDigest() + Digests.digestEntry(seq, new ByteReader(entry.toBytes())),
                prefix.authorDigest() + Digests.digestAuthor(seq, entry.user()));
        prefixes.replace(seq, prefix);
        if (!history.typists().isEmpty()) {
            boolean isRepair = TypingRecord.isRepair(entry.clientId());
            TypingRecord typist = isRepair ? null : typistsByUser.get(entry.user());
            Delta delta = DeltaCodec.decode(entry.delta());
            if (isRepair && !text.deletesOnlySecondCopies(delta)) {
                addViolation(
                        Check.TEXT,
                        describeEntry(seq, entry) + " is a repair that does more than delete a second copy");
            }
            if (typist != null && delta.isEmpty() && typist.isHiddenEdit(seq)) {
                hiddenSeqsByUser
                        .computeIfAbsent(entry.user(), unused -> new ArrayList<>())
                        .add(seq);
            }
            text.checkEntry(delta, typist == null ? null : checkTypedEntry(seq, entry, typist))
                    .ifPresent(defect -> addViolation(Check.TEXT, describeEntry(seq, entry) + " " + defect));
        }
    }

    /** Runs the checks that need the end of the log. */
    void checkEnd() {
        for (TypingRecord typist : history.typists()) {
            long lastClientSeq = lastClientSeqs.getOrDefault(typist.getUser(), 0L);
            if (lastClientSeq - listHiddenSeqs(typist.getUser()).size() < typist.countAcknowledgements()) {
                addViolation(
                        Check.DURABILITY,
                        "user=%s has %d acknowledged edits, but the log ends with its clientSeq=%d"
                                .formatted(typist.getUser(), typist.countAcknowledgements(), lastClientSeq));
            }
        }
        for (ClientHistory client : history.clients()) {
            client.streams().forEach(stream -> checkStream(client.user(), stream));
        }
    }

    long getHeadSeq() {
        return headSeq;
    }

    long getLogDigest() {
        return prefix.entryDigest();
    }

    long getTypistEntryCount() {
        return typistEntryCount;
    }

    /** Returns the text that the log produces, if the document has typists. */
    String getText() {
        return text.getText();
    }

    /** Returns what was typed for {@code entry}, if that is known. */
    private TypingRecord.@Nullable Edit checkTypedEntry(long seq, Entry entry, TypingRecord typist) {
        typistEntryCount++;
        long clientSeq = entry.clientSeq();
        long previousClientSeq = lastClientSeqs.getOrDefault(entry.user(), 0L);
        lastClientSeqs.put(entry.user(), Math.max(clientSeq, previousClientSeq));
        if (clientSeq != previousClientSeq + 1) {
            addViolation(Check.ORDER, describeEntry(seq, entry) + " follows clientSeq=" + previousClientSeq);
        }
        List<Long> hiddenSeqs = listHiddenSeqs(entry.user());
        long editNumber = clientSeq - hiddenSeqs.size();
        if (hiddenSeqs.contains(seq) || typist.isUnknownEdit(editNumber)) {
            return null;
        }
        if (editNumber < 1 || editNumber > typist.countEdits()) {
            addViolation(Check.ORDER, describeEntry(seq, entry) + " was never sent");
            return null;
        }
        if (editNumber <= typist.countAcknowledgements() && typist.getAcknowledgedSeq(editNumber) != seq) {
            addViolation(
                    Check.DURABILITY,
                    describeEntry(seq, entry) + " was acknowledged as seq=" + typist.getAcknowledgedSeq(editNumber));
        }
        return typist.getEdit(editNumber);
    }

    private List<Long> listHiddenSeqs(String user) {
        return hiddenSeqsByUser.getOrDefault(user, List.of());
    }

    private void checkStream(String user, StreamRecord stream) {
        if (stream.getLastSeq() > headSeq) {
            addViolation(
                    Check.DURABILITY,
                    "user=%s applied seq=%d, but the log ends at seq=%d".formatted(user, stream.getLastSeq(), headSeq));
            return;
        }
        Prefix start = Objects.requireNonNull(prefixes.get(stream.getSnapshotSeq()));
        Prefix end = Objects.requireNonNull(prefixes.get(stream.getLastSeq()));
        long expectedDigest = stream.hasOnlyAuthors()
                ? end.authorDigest() - start.authorDigest()
                : end.entryDigest() - start.entryDigest();
        for (long seq : listHiddenSeqs(user)) {
            expectedDigest -=
                    seq > stream.getSnapshotSeq() && seq <= stream.getLastSeq() ? Digests.digestAuthor(seq, user) : 0;
        }
        if (stream.getDigest() != expectedDigest) {
            addViolation(
                    Check.ORDER,
                    "the entries that user=%s applied after seq=%d through seq=%d differ from the log"
                            .formatted(user, stream.getSnapshotSeq(), stream.getLastSeq()));
        }
    }

    private static String describeEntry(long seq, Entry entry) {
        return "seq=%d (user=%s, clientSeq=%d)".formatted(seq, entry.user(), entry.clientSeq());
    }

    private void addViolation(Check check, String message) {
        violations.add(check, "document=" + history.documentId() + ": " + message);
    }
}
