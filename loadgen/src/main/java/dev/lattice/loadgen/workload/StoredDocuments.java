package dev.lattice.loadgen.workload;

/**
 * The preloaded documents, which are the same for every seed.
 *
 * @param characters the median length
 * @param characterSigma the standard deviation of the logarithm of the length
 * @param largeDocuments the additional documents for cold opens
 */
public record StoredDocuments(
        int documents, int characters, double characterSigma, int largeDocuments, int largeCharacters) {
    public StoredDocuments {
        Ranges.require("stored.documents", documents, 0, 1e9);
        Ranges.require("stored.characters", characters, 1, 1e6);
        Ranges.require("stored.characterSigma", characterSigma, 0, 3);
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
