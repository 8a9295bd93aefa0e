package dev.lattice.loadgen.site;

/**
 * A fault of one direction between two endpoints, each of which is a zone or {@link #CLIENTS}.
 *
 * @param isCut whether nothing arrives while the fault lasts
 * @param addedDelayMillis added to the direction's usual delay
 */
public record LinkFault(String source, String destination, boolean isCut, int addedDelayMillis) {
    public static final String CLIENTS = "clients";
}
