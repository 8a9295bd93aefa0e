package dev.lattice.gateway.http;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.comment.Commenter;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Listing and changing a document's comments. See docs/lawyers/negotiation.md. */
final class CommentRoutes {
    /** Holds the longest text with every character escaped. */
    private static final int MAX_BODY_BYTES = 256 << 10;

    private static final String LIST_PATH = "/v1/documents/{id}/comments";

    static final List<ApiRoute> ROUTES = List.of(
            new ApiRoute("GET", LIST_PATH, Role.VIEWER, 0, CommentRoutes::listComments),
            new ApiRoute("POST", LIST_PATH, Role.COMMENTER, MAX_BODY_BYTES, CommentRoutes::addThread),
            createThreadRoute("DELETE", "", 0, (commentId, body) -> new CommentChange.Removal(commentId)),
            createThreadRoute(
                    "POST",
                    "/replies",
                    MAX_BODY_BYTES,
                    (commentId, body) -> new CommentChange.Reply(commentId, CommentBody.parseText(body))),
            createThreadRoute(
                    "PUT",
                    "/text",
                    MAX_BODY_BYTES,
                    (commentId, body) -> new CommentChange.Rewrite(commentId, CommentBody.parseText(body))),
            createThreadRoute(
                    "PUT", "/resolution", 0, (commentId, body) -> new CommentChange.Resolution(commentId, true)),
            createThreadRoute(
                    "DELETE", "/resolution", 0, (commentId, body) -> new CommentChange.Resolution(commentId, false)),
            createThreadRoute("POST", "/share", 0, (commentId, body) -> new CommentChange.Sharing(commentId)));

    private CommentRoutes() {}

    /** Returns the threads that the caller may read. */
    static CompletableFuture<DocumentResponse.Comments> readThreads(ApiCall call) {
        var request = new DocumentRequest.ListComments(call.getGrant().side());
        return requestIfEnabled(
                call,
                () -> call.requestOwner(request, DocumentResponse.Comments.class),
                seq -> DocumentResponse.Comments.fromList(new ThreadList(seq, List.of())));
    }

    /** Returns the threads that {@code change} has changed, once they are durable. All attempts of the call apply it once. */
    static CompletableFuture<DocumentResponse.Comments> commitChange(ApiCall call, CommentChange change) {
        Grant grant = call.getGrant();
        byte[] encoded = change.toBytes();
        long changeId = Comment.createId(call.createRequestKey(0, encoded).highBits());
        var commenter = new Commenter(grant.user(), grant.name(), grant.side(), grant.role() == Role.ADMIN);
        var request = new DocumentRequest.ChangeComments(commenter, changeId, encoded);
        return requestIfEnabled(call, () -> call.requestWrite(request, DocumentResponse.Comments.class), seq -> {
            throw call.createFeatureRefusal();
        });
    }

    /** An owner of an earlier release closes its link at an unknown request. {@code answerIfDisabled} gets the document's version. */
    private static <T> CompletableFuture<T> requestIfEnabled(
            ApiCall call, Supplier<CompletableFuture<T>> sendRequest, LongFunction<T> answerIfDisabled) {
        if (call.isEnabled(Feature.COMMENTS)) {
            return sendRequest.get();
        }
        // A gateway that has just started knows the level only once it has reached an owner.
        return HistoryRoutes.readVersion(call, 0)
                .thenCompose(version -> call.isEnabled(Feature.COMMENTS)
                        ? sendRequest.get()
                        : CompletableFuture.completedFuture(answerIfDisabled.apply(version.seq())));
    }

    private static ApiRoute createThreadRoute(
            String method, String subpath, int maxBodyBytes, BiFunction<Long, ByteChunks, CommentChange> parseChange) {
        return new ApiRoute(method, LIST_PATH + "/{commentId}" + subpath, Role.COMMENTER, maxBodyBytes, call -> {
            long commentId = ApiCall.parseNumber("commentId", call.getPathParameter("commentId"), 1);
            return call.parseBody(body -> parseChange.apply(commentId, body))
                    .thenCompose(change -> answerChange(call, change));
        });
    }

    private static CompletableFuture<ApiResponse> addThread(ApiCall call) {
        return call.parseBody(CommentBody::parseAddition).thenCompose(addition -> {
            if (addition.isPrivate() && call.getGrant().side().equals(CommentThread.SHARED)) {
                throw new RefusalException(
                        ErrorCode.FORBIDDEN, "A private comment requires a token with the claim side");
            }
            return call.getVersions()
                    .confirmBase(addition.seq())
                    .thenCompose(confirmed -> answerChange(call, addition));
        });
    }

    private static CompletableFuture<ApiResponse> answerChange(ApiCall call, CommentChange change) {
        int status = change instanceof CommentChange.Addition || change instanceof CommentChange.Reply ? 201 : 200;
        return commitChange(call, change)
                .thenCompose(response -> call.convert(response.estimateBytes(), () -> {
                    ThreadList list = response.decodeList();
                    // Sharing also deletes the private thread.
                    CommentThread thread =
                            Collections.min(list.threads(), Comparator.comparing(CommentThread::isPrivate));
                    return ApiResponse.createJson(status, json -> {
                        json.writeNumberField("seq", list.seq());
                        CommentBody.writeThreadFields(json, thread);
                    });
                }));
    }

    private static CompletableFuture<ApiResponse> listComments(ApiCall call) {
        return readThreads(call)
                .thenCompose(response -> call.convert(response.estimateBytes(), () -> {
                    ThreadList list = response.decodeList();
                    return call.renderJson(response.estimateBytes(), json -> {
                        json.writeNumberField("seq", list.seq());
                        json.writeArrayFieldStart("comments");
                        for (CommentThread thread : list.threads()) {
                            json.writeStartObject();
                            CommentBody.writeThreadFields(json, thread);
                            json.writeEndObject();
                        }
                        json.writeEndArray();
                    });
                }));
    }
}
