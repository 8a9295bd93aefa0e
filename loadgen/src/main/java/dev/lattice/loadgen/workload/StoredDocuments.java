package dev.lattice.loadgen.workload;

/**
 * The preloaded documents, which are the same for every seed.
 *
 * @param characters the median length
 * @param characterSigma the standard deviation of the logarithm of the length
 * @param meanEdits the mean number of edits after the creation; one document in 20 has them all
 * @param largeDocuments the additional documents for cold opens
 */
public record StoredDocuments(
        int documents,
        int characters,
        double characterSigma,
        double meanEdits,
        int largeDocuments,
        int largeCharacters) {
    public StoredDocuments {
        Ranges.require("stored.documents", documents, 0, 1e9);
        Ranges.require("stored.characters", characters, 1, 1e6);
        Ranges.require("stored.characterSigma", characterSigma, 0, 3);
        Ranges.require("stored.meanEdits", meanEdits, 0, 1e4);
        Ranges.require("stored.largeDocuments", largeDocuments, 0, 1e6);
        Ranges.require("stored.largeCharacters", largeCharacters, 1, 1e7);
    }

    public String getDocumentId(int index) {
        return "stored-" + characters + "-" + index;
    }

    public String getLargeDocumentId(int index) {
        return "large-" + largeCharacters + "-" + index;
    }
}
