package dev.lattice.gateway.http;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The edits that save one decision. Many edits can add to a suggestion, so its resolution can exceed the limits of one.
 *
 * @param request identifies the decision, and so each part
 * @param parts from the end of the document to its start, so that the indexes of each hold with or without the earlier ones
 */
record ResolutionParts(byte[] request, List<Delta> parts) {
    private static final int RETRY_MILLIS = 1_000;

    /** {@code edit} must have no insert. */
    static ResolutionParts splitEdit(byte[] request, Delta edit) {
        if (edit.getComponentCount() <= Schema.MAX_EDIT_COMPONENT_COUNT
                && edit.getFormatBytes() <= Schema.MAX_FORMAT_BYTES) {
            return new ResolutionParts(request, List.of(edit));
        }
        List<Delta> parts = new ArrayList<>();
        DeltaBuilder part = Delta.builder();
        int index = 0;
        int componentCount = 0;
        long formatBytes = 0;
        for (Component component : edit.getComponents()) {
            componentCount++;
            formatBytes += component.attributes().getFormatBytes();
            // Half of each limit leaves room for a transformation, which splits components.
            if (2 * componentCount > Schema.MAX_EDIT_COMPONENT_COUNT || 2 * formatBytes > Schema.MAX_FORMAT_BYTES) {
                parts.add(part.build());
                part.retain(index);
                componentCount = 1;
                formatBytes = component.attributes().getFormatBytes();
            }
            part.append(component);
            index += component.length();
        }
        parts.add(part.build());
        parts.removeIf(Delta::isEmpty);
        Collections.reverse(parts);
        return new ResolutionParts(request, parts);
    }

    /** Saves the parts of a decision on version {@code baseSeq}, and returns the last one's outcome. Safe to repeat. */
    CompletableFuture<Committed> submitParts(ApiCall call, long baseSeq) {
        return SuggestionRoutes.submitDerivedEdit(call, request, baseSeq, parts.get(0))
                .thenCompose(first -> submitLaterParts(call, 1, baseSeq, first).exceptionally(failure -> {
                    // A 4xx would promise that nothing changed.
                    RefusalException refusal = HttpApi.toRefusal(failure);
                    if (!refusal.getCode().isRetryable()) {
                        throw new RefusalException(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "Only a part of the decision is saved, and the rest is refused (%s). Read the suggestions again"
                                        .formatted(refusal.getMessage()));
                    }
                    throw new RefusalException(
                            ErrorCode.UNAVAILABLE,
                            "Only a part of the decision is saved (%s). Repeat the request"
                                    .formatted(refusal.getMessage()),
                            RETRY_MILLIS);
                }));
    }

    private CompletableFuture<Committed> submitLaterParts(
            ApiCall call, int partIndex, long previousBaseSeq, Committed previous) {
        if (partIndex == parts.size()) {
            return CompletableFuture.completedFuture(previous);
        }
        // Until another edit comes between them, the parts follow each other, and are not concurrent.
        long baseSeq = previous.seq() == previousBaseSeq + 1 ? previous.seq() : previousBaseSeq;
        byte[] partRequest =
                new ByteWriter().writeBytes(request).writeVarint(partIndex).toByteArray();
        return SuggestionRoutes.submitDerivedEdit(call, partRequest, baseSeq, parts.get(partIndex))
                .thenCompose(committed -> submitLaterParts(call, partIndex + 1, baseSeq, committed));
    }
}
