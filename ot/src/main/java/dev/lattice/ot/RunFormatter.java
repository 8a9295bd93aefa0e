package dev.lattice.ot;

import dev.lattice.ot.InvalidDeltaException.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Computes the attributes of the runs that one edit formats, in the order of their indexes. Equal consecutive results are one object,
 * so a run that spans many leaves is composed and hashed once.
 *
 * <p>Unequal consecutive results belong to different runs of the new content, so their sum is a lower bound of its format bytes. An edit
 * that exceeds the limit is therefore refused after work in proportion to that limit, not to its size times the number of runs.
 */
final class RunFormatter {
    private static final int COMPOSITION_COST = 8;
    private static final int ATTRIBUTES_PER_COST = 2;
    private static final int HASHED_BYTES_PER_COST = 8;

    private final long permittedFormatBytes;
    private final Meter meter;
    private @Nullable Attributes lastAttributes;
    private @Nullable Attributes lastChange;
    private Attributes lastResult = Attributes.NONE;
    private long formatBytes;

    /** @param permittedFormatBytes is not refused, even if it exceeds {@link Schema#MAX_FORMAT_BYTES} */
    RunFormatter(long permittedFormatBytes, Meter meter) {
        this.permittedFormatBytes = permittedFormatBytes;
        this.meter = meter;
    }

    Attributes applyChange(Attributes attributes, Attributes change) {
        meter.addCost(COMPOSITION_COST + (attributes.size() + change.size()) / ATTRIBUTES_PER_COST);
        if (!attributes.equals(lastAttributes) || !change.equals(lastChange)) {
            lastAttributes = attributes;
            lastChange = change;
            Attributes result = attributes.applyChange(change);
            if (!result.equals(lastResult)) {
                addResult(result);
            }
        }
        return lastResult;
    }

    private void addResult(Attributes result) {
        formatBytes += result.getFormatBytes();
        if (formatBytes > permittedFormatBytes) {
            Schema.requireAtMost(Reason.DOCUMENT_TOO_LARGE, "formatBytes", formatBytes, Schema.MAX_FORMAT_BYTES);
        }
        meter.addCost(result.getFormatBytes() / HASHED_BYTES_PER_COST);
        lastResult = result;
    }
}
