package dev.lattice.gateway.http;

import dev.lattice.docx.DocxImport;
import dev.lattice.docx.Omission;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Which threads an export has, and who may read those of an import. See docs/lawyers/negotiation.md#comments-in-word. */
final class DocxComments {
    static final String PARAMETER = "comments";

    private static final int IMPORT_RETRY_MILLIS = 1_000;

    /** A version, and the threads with their ranges in it. */
    record CommentedVersion(DocumentResponse.Content version, List<CommentThread> threads) {}

    /** The threads of a file that its importer can add, and the omissions that result. */
    record Selection(List<CommentThread> threads, Map<Omission, Integer> omissions) {}

    private DocxComments() {}

    /** Reads the selected version. Only the current one of a document that is not frozen has threads. */
    static CompletableFuture<CommentedVersion> readVersion(ApiCall call) {
        String selection = readParameter(call, "shared", "all", "none");
        if (selection.equals("none")
                || call.findQueryParameter("seq").isPresent()
                || call.findQueryParameter("time").isPresent()) {
            return readWithoutThreads(call);
        }
        return CommentRoutes.readThreads(call)
                .thenCompose(response -> call.convert(response.estimateBytes(), response::decodeList))
                .thenCompose(list -> {
                    List<CommentThread> threads = list.threads().stream()
                            .filter(thread -> selection.equals("all") || !thread.isPrivate())
                            .toList();
                    if (threads.isEmpty()) {
                        return readWithoutThreads(call);
                    }
                    return NameRoutes.readFreezeUsers(call)
                            .thenCompose(freezeUsers -> freezeUsers.isEmpty()
                                    ? HistoryRoutes.readVersion(call, list.seq())
                                            .thenApply(version -> new CommentedVersion(
                                                    HistoryRoutes.requireMatch(call, version), threads))
                                    : readWithoutThreads(call));
                });
    }

    /** Returns whether an import shares the comments of its file. Those of a user with a side may be internal, so they are private by default. */
    private static boolean sharesImport(ApiCall call) {
        return readParameter(call, "private", "shared").equals("shared")
                || call.getGrant().side().equals(CommentThread.SHARED);
    }

    /** A thread that the file marks as private is never shared, so a user without a side loses it. */
    static Selection selectThreads(ApiCall call, DocxImport file) {
        String side = call.getGrant().side();
        boolean isShared = sharesImport(call);
        Map<Boolean, List<CommentThread>> threadsByKept = file.threads().stream()
                .collect(
                        Collectors.partitioningBy(thread -> !thread.isPrivate() || !side.equals(CommentThread.SHARED)));
        return new Selection(
                Objects.requireNonNull(threadsByKept.get(true)).stream()
                        .map(thread -> CommentThread.createThread(
                                isShared && !thread.isPrivate() ? CommentThread.SHARED : side,
                                thread.start(),
                                thread.end(),
                                thread.isResolved(),
                                thread.comments()))
                        .toList(),
                file.listOmissionsWithout(Objects.requireNonNull(threadsByKept.get(false))));
    }

    /** Adds {@code threads}, whose ranges are in version {@code seq}, to a document that this call has already changed. */
    static CompletableFuture<Boolean> storeThreads(ApiCall call, long seq, List<CommentThread> threads) {
        if (threads.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        return storeThreads(call, seq, true, CompletableFuture.completedFuture(threads));
    }

    /** Returns {@code omissions} with the comments of {@code threads}, which the owner has refused. */
    static Map<Omission, Integer> addOmissions(Map<Omission, Integer> omissions, List<CommentThread> threads) {
        Map<Omission, Integer> allOmissions = new TreeMap<>(omissions);
        threads.forEach(thread ->
                allOmissions.merge(Omission.COMMENTS, thread.comments().size(), Integer::sum));
        return allOmissions;
    }

    /** Completes with false if the text is saved and the threads are permanently refused, as past a limit. */
    static CompletableFuture<Boolean> storeThreads(
            ApiCall call, long seq, boolean isTextSaved, CompletableFuture<List<CommentThread>> pendingThreads) {
        return pendingThreads
                .thenCompose(threads -> CommentRoutes.commitChange(
                        call,
                        new CommentChange.Import(
                                new ThreadList(seq, threads),
                                call.getGrant().role().compareTo(Role.EDITOR) >= 0)))
                .handle((response, failure) -> {
                    if (failure == null) {
                        return true;
                    }
                    RefusalException refusal = HttpApi.toRefusal(failure);
                    if (!isTextSaved || refusal.getCode() == ErrorCode.DOCUMENT_DELETED) {
                        throw refusal;
                    }
                    if (!refusal.getCode().isRetryable() && !refusal.getCode().isServerError()) {
                        return false;
                    }
                    // A 4xx would promise that nothing changed.
                    throw new RefusalException(
                            ErrorCode.UNAVAILABLE,
                            "The text is saved as seq=%d, but its comments may not be (%s). Repeat the request with its Idempotency-Key"
                                    .formatted(seq, refusal.getMessage()),
                            IMPORT_RETRY_MILLIS);
                });
    }

    private static CompletableFuture<CommentedVersion> readWithoutThreads(ApiCall call) {
        return HistoryRoutes.readSelectedVersion(call).thenApply(version -> new CommentedVersion(version, List.of()));
    }

    /** The first of {@code values} is the default. */
    private static String readParameter(ApiCall call, String... values) {
        String value = call.findQueryParameter(PARAMETER).orElse(values[0]);
        if (!List.of(values).contains(value)) {
            throw Json.createMalformed("Parameter " + PARAMETER + " must be one of " + String.join(", ", values));
        }
        return value;
    }
}
