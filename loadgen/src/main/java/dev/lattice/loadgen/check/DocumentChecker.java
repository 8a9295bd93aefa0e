package dev.lattice.loadgen.check;

import dev.lattice.loadgen.check.DocumentReader.StoredContent;
import dev.lattice.loadgen.check.DocumentReader.StoredEdit;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.Measurements;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.stream.Collectors;

/**
 * Checks one document's stored log and content against one generator's history of it. It never transforms a delta, and
 * applies them with code of its own, so a defect in the product's cannot hide itself.
 */
public final class DocumentChecker {
    private final DocumentHistory history;
    private final DocumentReader reader;
    private final String userPrefix;
    private final Violations violations;
    private final Measurements measurements;

    private long runEntryCount;
    private boolean hasForeignEdits;

    /** The last entry by a user of this run. Someone else, such as a browser, may type on after the clients close. */
    private long lastRunSeq;

    /** @param userPrefix identifies the users of this run, on all generators */
    public DocumentChecker(
            DocumentHistory history,
            DocumentReader reader,
            String userPrefix,
            Violations violations,
            Measurements measurements) {
        this.history = history;
        this.reader = reader;
        this.userPrefix = userPrefix;
        this.violations = violations;
        this.measurements = measurements;
    }

    /** Returns, for a document with typists, the input of {@link DocumentDigest#checkAgreement}. */
    public Optional<DocumentDigest> checkDocument() {
        LogChecker log = checkLog();
        measurements.addCount(Counter.VERIFIED_DOCUMENTS, 1);
        history.clients().forEach(this::checkCurrent);
        boolean hasCopies = history.clients().stream()
                .anyMatch(client -> client.copyDigest().isPresent());
        if (history.typists().isEmpty() && !hasCopies) {
            return Optional.empty();
        }
        StoredContent stored = reader.readContent(history.documentId());
        hasForeignEdits |= stored.seq() > log.getHeadSeq();
        if (stored.seq() < log.getHeadSeq()) {
            addViolation(Check.COPIES, "the content has seq=" + stored.seq() + ", but the log seq=" + log.getHeadSeq());
        }
        checkCopies(stored);
        return history.typists().isEmpty() ? Optional.empty() : Optional.of(checkText(stored, log));
    }

    private LogChecker checkLog() {
        // A document that was only read needs just the part of the log that its clients could have received.
        long afterSeq = history.typists().isEmpty() ? findFirstSnapshotSeq() : 0;
        var log = new LogChecker(history, afterSeq, violations);
        for (List<StoredEdit> page = reader.readEdits(history.documentId(), afterSeq);
                !page.isEmpty();
                page = reader.readEdits(history.documentId(), log.getHeadSeq())) {
            long previousHeadSeq = log.getHeadSeq();
            for (StoredEdit edit : page) {
                log.checkEntry(edit.seq(), edit.entry());
                if (edit.entry().user().startsWith(userPrefix)) {
                    lastRunSeq = edit.seq();
                    runEntryCount += TypingRecord.isRepair(edit.entry().clientId()) ? 0 : 1;
                } else if (edit.seq() > 1) {
                    hasForeignEdits = true;
                }
            }
            measurements.addCount(Counter.VERIFIED_ENTRIES, page.size());
            if (log.getHeadSeq() <= previousHeadSeq) {
                break;
            }
        }
        log.checkEnd();
        measurements.addCount(Counter.VERIFIED_STREAMS, history.clients().size());
        return log;
    }

    private long findFirstSnapshotSeq() {
        return history.clients().stream()
                .mapToLong(client -> client.streams().get(0).getSnapshotSeq())
                .min()
                .orElse(0);
    }

    private void checkCurrent(ClientHistory client) {
        if (client.stayedOpen() && client.getLastSeq() < lastRunSeq) {
            addViolation(
                    Check.COPIES,
                    "user=%s stopped at seq=%d of %d".formatted(client.user(), client.getLastSeq(), lastRunSeq));
        }
    }

    private void checkCopies(StoredContent stored) {
        long storedDigest = Digests.digestContent(stored.content());
        for (ClientHistory client : history.clients()) {
            if (client.copyDigest().isEmpty() || client.getLastSeq() != stored.seq()) {
                continue;
            }
            measurements.addCount(Counter.VERIFIED_COPIES, 1);
            if (client.copyDigest().getAsLong() != storedDigest) {
                addViolation(
                        Check.COPIES,
                        "the copy of user=%s differs from the content at seq=%d"
                                .formatted(client.user(), stored.seq()));
            }
        }
    }

    private DocumentDigest checkText(StoredContent stored, LogChecker log) {
        String text = stored.content().getInsertedText();
        if (stored.seq() == log.getHeadSeq() && !text.equals(log.getText())) {
            addViolation(Check.TEXT, "the text at seq=" + stored.seq() + " is not what the log produces");
        }
        measurements.addCount(Counter.DOCUMENTS_WITH_FOREIGN_EDITS, hasForeignEdits ? 1 : 0);
        if (!hasForeignEdits && history.typists().stream().allMatch(typist -> typist.countUnsavedEdits() == 0)) {
            checkMarkers(text);
        }
        return new DocumentDigest(
                history.documentId(), log.getHeadSeq(), log.getLogDigest(), runEntryCount, log.getTypistEntryCount());
    }

    private void checkMarkers(String text) {
        Map<String, Long> occurrences = TypingRecord.getMarkerPattern()
                .matcher(text)
                .results()
                .collect(Collectors.groupingBy(MatchResult::group, Collectors.counting()));
        for (TypingRecord typist : history.typists()) {
            measurements.addCount(Counter.VERIFIED_MARKERS, typist.getMarkers().size());
            for (String marker : typist.getMarkers()) {
                long count = occurrences.getOrDefault(marker, 0L);
                if (count != 1) {
                    addViolation(Check.TEXT, "marker=" + marker + " occurs " + count + " times");
                }
            }
        }
    }

    private void addViolation(Check check, String message) {
        violations.add(check, "document=" + history.documentId() + ": " + message);
    }
}
