package dev.lattice.loadgen.check;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.HashMap;
import java.util.Map;

/** Compares a document's log, entry by entry, with what its clients sent, were acknowledged and applied. */
final class LogChecker {
    private final DocumentHistory history;
    private final Violations violations;
    private final Map<String, TypingRecord> typistsByUser = new HashMap<>();
    private final Map<String, Long> lastClientSeqs = new HashMap<>();

    /** For each seq at which a stream starts or ends, the digest of the log up to there, once it has been read. */
    private final Map<Long, Long> prefixDigests = new HashMap<>();

    private long headSeq;
    private long logDigest;

    LogChecker(DocumentHistory history, long afterSeq, Violations violations) {
        this.history = history;
        this.violations = violations;
        headSeq = afterSeq;
        history.typists().forEach(typist -> typistsByUser.put(typist.getUser(), typist));
        for (ClientHistory client : history.clients()) {
            for (StreamRecord stream : client.streams()) {
                prefixDigests.put(stream.getSnapshotSeq(), 0L);
                prefixDigests.put(stream.getLastSeq(), 0L);
            }
        }
    }

    void checkEntry(long seq, Entry entry) {
        if (seq != headSeq + 1) {
            addViolation(Check.ORDER, "the log has seq=" + seq + " after seq=" + headSeq);
        }
        headSeq = seq;
        logDigest += Digests.digestEntry(seq, new ByteReader(entry.toBytes()));
        prefixDigests.replace(seq, logDigest);
        TypingRecord typist = typistsByUser.get(entry.user());
        if (typist != null) {
            checkTypedEntry(seq, entry, typist);
        }
    }

    /** Runs the checks that need the end of the log. */
    void checkEnd() {
        for (TypingRecord typist : history.typists()) {
            long lastClientSeq = lastClientSeqs.getOrDefault(typist.getUser(), 0L);
            if (lastClientSeq < typist.countAcknowledgements()) {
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
        return logDigest;
    }

    private void checkTypedEntry(long seq, Entry entry, TypingRecord typist) {
        long clientSeq = entry.clientSeq();
        long previousClientSeq = lastClientSeqs.getOrDefault(entry.user(), 0L);
        lastClientSeqs.put(entry.user(), Math.max(clientSeq, previousClientSeq));
        if (clientSeq != previousClientSeq + 1) {
            addViolation(Check.ORDER, describeEntry(seq, entry) + " follows clientSeq=" + previousClientSeq);
        }
        if (clientSeq < 1 || clientSeq > typist.countEdits()) {
            addViolation(Check.ORDER, describeEntry(seq, entry) + " was never sent");
            return;
        }
        if (clientSeq <= typist.countAcknowledgements() && typist.getAcknowledgedSeq(clientSeq) != seq) {
            addViolation(
                    Check.DURABILITY,
                    describeEntry(seq, entry) + " was acknowledged as seq=" + typist.getAcknowledgedSeq(clientSeq));
        }
        String insertedText = DeltaCodec.decode(entry.delta()).getInsertedText();
        if (Digests.digestText(insertedText) != typist.getEdit(clientSeq).insertDigest()) {
            addViolation(Check.TEXT, describeEntry(seq, entry) + " inserts other characters than were typed");
        }
    }

    private void checkStream(String user, StreamRecord stream) {
        if (stream.getLastSeq() > headSeq) {
            addViolation(
                    Check.DURABILITY,
                    "user=%s applied seq=%d, but the log ends at seq=%d".formatted(user, stream.getLastSeq(), headSeq));
            return;
        }
        long expectedDigest = prefixDigests.getOrDefault(stream.getLastSeq(), 0L)
                - prefixDigests.getOrDefault(stream.getSnapshotSeq(), 0L);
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
