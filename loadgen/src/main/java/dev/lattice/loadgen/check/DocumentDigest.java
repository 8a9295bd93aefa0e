package dev.lattice.loadgen.check;

import java.util.List;

/**
 * One generator's view of a document that has typists, for the checks that need the views of all generators.
 *
 * @param runEntryCount the entries by users of this run
 * @param typistEntryCount those of them by this generator's typists of the document
 */
public record DocumentDigest(
        String documentId, long headSeq, long logDigest, long runEntryCount, long typistEntryCount) {
    /** Checks that all generators read the same log, and that one of them has checked each entry of the run. */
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
        // A generator that ran late may have typed after the others read the document.
        long runEntryCount =
                views.stream().mapToLong(DocumentDigest::runEntryCount).max().orElseThrow();
        long typistEntryCount =
                views.stream().mapToLong(DocumentDigest::typistEntryCount).sum();
        if (typistEntryCount != runEntryCount) {
            violations.add(
                    Check.TEXT,
                    "document=%s has %d entries of this run, of which its typists made %d"
                            .formatted(first.documentId, runEntryCount, typistEntryCount));
        }
    }
}
