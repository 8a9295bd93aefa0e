package dev.lattice.loadgen.check;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * One generator's view of a document that has typists, for the checks that need the views of all generators.
 *
 * @param storedTextDigest of the final text, less that of the initial text
 * @param typedTextDigest of what this generator's typists inserted, less what they deleted
 * @param textComparable false if the log has edits from outside the run, or this generator has unsaved ones
 */
public record DocumentDigest(
        String documentId,
        long headSeq,
        long logDigest,
        long storedTextDigest,
        long typedTextDigest,
        boolean textComparable) {
    /** Checks that all generators read the same log, and that the final text is the initial text plus their typing. */
    public static void checkAgreement(List<DocumentDigest> views, Violations violations) {
        DocumentDigest first = views.get(0);
        for (DocumentDigest view : views) {
            if (view.headSeq == first.headSeq && view.logDigest != first.logDigest) {
                violations.add(
                        Check.ORDER,
                        "Generators read different logs of document=%s through seq=%d"
                                .formatted(first.documentId, first.headSeq));
                return;
            }
        }
        if (!views.stream().allMatch(DocumentDigest::textComparable)) {
            return;
        }
        long typedTextDigest =
                views.stream().mapToLong(DocumentDigest::typedTextDigest).sum();
        // A generator that ran late may have typed after the others read the document.
        DocumentDigest latest = Collections.max(views, Comparator.comparingLong(DocumentDigest::headSeq));
        if (views.stream()
                .anyMatch(view -> view.headSeq == latest.headSeq && view.storedTextDigest != typedTextDigest)) {
            violations.add(
                    Check.TEXT,
                    "The characters of document=%s at seq=%d are not the initial ones, plus those typed, less those deleted"
                            .formatted(latest.documentId, latest.headSeq));
        }
    }
}
