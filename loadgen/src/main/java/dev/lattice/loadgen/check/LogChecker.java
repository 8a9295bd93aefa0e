package dev.lattice.loadgen.check;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares a document's log, entry by entry, with what its clients sent, were acknowledged and applied. */
final class LogChecker {
    private final DocumentHistory history;
    private final Violations violations;
    private final Map<String, TypingRecord> typistsByUser = new HashMap<>();
    private final Map<String, Long> lastClientSeqs = new HashMap<>();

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
            TypingRecord typist = typistsByUser.get(entry.user());
            text.checkEntry(
                            DeltaCodec.decode(entry.delta()),
                            typist == null ? null : checkTypedEntry(seq, entry, typist))
                    .ifPresent(defect -> addViolation(Check.TEXT, describeEntry(seq, entry) + " " + defect));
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
        if (typist.isUnknownEdit(clientSeq)) {
            return null;
        }
        if (clientSeq < 1 || clientSeq > typist.countEdits()) {
            addViolation(Check.ORDER, describeEntry(seq, entry) + " was never sent");
            return null;
        }
        if (clientSeq <= typist.countAcknowledgements() && typist.getAcknowledgedSeq(clientSeq) != seq) {
            addViolation(
                    Check.DURABILITY,
                    describeEntry(seq, entry) + " was acknowledged as seq=" + typist.getAcknowledgedSeq(clientSeq));
        }
        return typist.getEdit(clientSeq);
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
