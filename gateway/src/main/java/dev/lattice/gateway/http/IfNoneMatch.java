package dev.lattice.gateway.http;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Evaluates the header If-None-Match (RFC 9110, 13.1.2). Only the read of a document compares its own tags. */
final class IfNoneMatch {
    /** Each costs a request to the owner. */
    private static final int MAX_TAG_COUNT = 16;

    private IfNoneMatch() {}

    static CompletableFuture<ApiResponse> handleCall(ApiCall call, ApiRoute route, String header) {
        boolean isWildcard = header.strip().equals("*");
        if (route.isRead()) {
            return route.handler()
                    .handleCall(call)
                    .thenApply(response -> isWildcard
                            ? new ApiResponse(
                                    304, response.contentType(), ByteChunks.wrap(new byte[0]), response.headers())
                            : response);
        }
        if (!isWildcard) {
            return requireOutdated(call, EntityTag.parseList(header))
                    .thenCompose(passed -> route.handler().handleCall(call));
        }
        if (route.isCreation()) {
            return route.handler().handleCall(call).exceptionally(failure -> {
                RefusalException refusal = HttpApi.toRefusal(failure);
                throw refusal.getCode() == ErrorCode.DOCUMENT_EXISTS ? createRefusal() : refusal;
            });
        }
        return call.requestOwner(DocumentRequest.ReadEntries.HEAD, DocumentResponse.Entries.class)
                .thenApply(head -> {
                    throw createRefusal();
                });
    }

    /** A past version never becomes current again, so this check need not be atomic with the write. */
    private static CompletableFuture<Void> requireOutdated(ApiCall call, List<EntityTag> tags) {
        if (tags.size() > MAX_TAG_COUNT) {
            throw Json.createMalformed(
                    "Header If-None-Match of a write must name at most " + MAX_TAG_COUNT + " versions");
        }
        CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
        for (EntityTag tag : tags) {
            result = result.thenCompose(passed -> matchesTag(call.getVersions(), tag)
                    .exceptionally(failure -> {
                        RefusalException refusal = HttpApi.toRefusal(failure);
                        if (refusal.getCode().isRetryable()) {
                            throw refusal;
                        }
                        // The document does not exist, which the route answers in its own way.
                        return false;
                    })
                    .thenAccept(isCurrent -> {
                        if (isCurrent) {
                            throw createRefusal();
                        }
                    }));
        }
        return result;
    }

    /** A version that did not exist at an earlier attempt may be the one that this write has created. */
    private static CompletableFuture<Boolean> matchesTag(VersionAccess versions, EntityTag tag) {
        return versions.wasFuture(tag.seq(), tag.generation())
                .thenCompose(wasFuture -> wasFuture
                        ? CompletableFuture.completedFuture(false)
                        : versions.wasCurrent(tag.seq(), tag.generation()));
    }

    private static RefusalException createRefusal() {
        return new RefusalException(ErrorCode.PRECONDITION_FAILED, "Header If-None-Match matches the document");
    }
}
