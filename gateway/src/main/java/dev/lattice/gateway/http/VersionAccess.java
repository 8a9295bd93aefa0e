package dev.lattice.gateway.http;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one HTTP call may learn of past versions. Every request of the call to the owner passes {@link #authorizeRequest},
 * apart from those that this class sends itself. See docs/integrators/security.md#history.
 */
final class VersionAccess {
    /** These steps of {@link ApiCall#createRequestKey} follow the types of requests, which are bytes. */
    private static final int BASE_VERSION_STEP = 256;

    private static final int CURRENT_VERSION_STEP = 257;

    private static final int FUTURE_VERSION_STEP = 258;

    /** Their values are from a fixed list. Any other string value may be confidential. */
    private static final Set<String> ENUM_KEYS =
            Set.of("script", "block", "align", "refForm", "merged", "removed", "break");

    /** These read no past version. The owner limits an edit's check to the versions of its originals, and a mark has only positions. */
    private static final Set<Class<?>> UNRESTRICTED_TYPES = Set.of(
            DocumentRequest.Create.class,
            DocumentRequest.StagePart.class,
            DocumentRequest.CreateFromParts.class,
            DocumentRequest.SubmitEdit.class,
            DocumentRequest.StoreConflict.class,
            DocumentRequest.ResolveConflict.class,
            DocumentRequest.ReadPlacement.class,
            DocumentRequest.SetHold.class,
            DocumentRequest.ReadHold.class,
            DocumentRequest.Freeze.class,
            DocumentRequest.ReadFreeze.class,
            DocumentRequest.Delete.class);

    private final ApiCall call;
    private final Grant grant;
    private final Sender sender;

    /** The versions that were current during this call, or that its edit has produced. */
    private final Set<Long> currentSeqs = new HashSet<>();

    /** Sends a request without a check of access. The owner logs its refusal under {@code key}, or answers with the logged one. */
    interface Sender {
        CompletableFuture<DocumentResponse> sendUnchecked(DocumentRequest request, @Nullable RequestKey key);
    }

    VersionAccess(ApiCall call, Sender sender) {
        this.call = call;
        this.grant = call.getGrant();
        this.sender = sender;
    }

    /** Returns {@code request} with the token's first version in place of its own, or throws {@code HISTORY_FORBIDDEN}. */
    DocumentRequest authorizeRequest(DocumentRequest request) {
        long firstSeq = grant.getFirstAttributedSeq();
        if (request instanceof DocumentRequest.ReadContent read) {
            if (read.seq() != 0 && !currentSeqs.contains(read.seq())) {
                grant.requireVersion(read.seq());
            }
        } else if (request instanceof DocumentRequest.ReadEntries read) {
            // Entry 1 holds version 1, and any other needs the version before it.
            if (!read.equals(DocumentRequest.ReadEntries.HEAD)) {
                grant.requireVersion(Math.max(1, read.afterSeq()));
            }
        } else if (request instanceof DocumentRequest.FindVersion) {
            grant.requireFirstHistorySeq();
        } else if (request instanceof DocumentRequest.NameVersion name) {
            grant.requireVersion(name.seq());
        } else if (request instanceof DocumentRequest.ReadRestoringEdit read) {
            grant.requireVersion(read.seq());
        } else if (request instanceof DocumentRequest.ReadRedline read) {
            return new DocumentRequest.ReadRedline(grant.requireVersion(read.fromSeq()), read.toSeq(), firstSeq);
        } else if (request instanceof DocumentRequest.ListVersions list) {
            return new DocumentRequest.ListVersions(
                    list.beforeSeq(), list.maxCount(), list.namedOnly(), grant.requireFirstHistorySeq());
        } else if (request instanceof DocumentRequest.ListAuthors list) {
            return new DocumentRequest.ListAuthors(list.afterUser(), grant.requireFirstHistorySeq());
        } else if (request instanceof DocumentRequest.ListConflicts list) {
            // Other users' wordings hold deleted text.
            return new DocumentRequest.ListConflicts(grant.canReadHistory() ? list.user() : grant.user(), firstSeq);
        } else if (request instanceof DocumentRequest.ChangeComments change) {
            CommentChange.findAddedSeq(change.change()).ifPresent(this::requireBase);
            return new DocumentRequest.ChangeComments(change.commenter(), change.changeId(), change.change(), firstSeq);
        } else if (request instanceof DocumentRequest.ListComments list) {
            return new DocumentRequest.ListComments(list.side(), firstSeq, grant.user());
        } else if (!UNRESTRICTED_TYPES.contains(request.getClass())) {
            throw new IllegalStateException("No rule of access exists for request type=" + request.getType());
        }
        return request;
    }

    /** Call with each successful answer to a {@code request} that has passed {@link #authorizeRequest}. */
    void recordAnswer(DocumentRequest request, DocumentResponse response) {
        if (response instanceof DocumentResponse.Content content) {
            currentSeqs.add(content.seq());
        } else if (response instanceof DocumentResponse.Comments comments) {
            currentSeqs.add(comments.readSeq());
        } else if (request instanceof DocumentRequest.SubmitEdit) {
            currentSeqs.add(((DocumentResponse.Committed) response).seq());
        }
    }

    /**
     * Completes if a write may be based on version {@code seq}. A caller without the history permission cannot know whether its version
     * is still current, so only {@code historyFrom} limits that.
     */
    CompletableFuture<Void> confirmBase(long seq) {
        return seq >= grant.historyFrom() ? CompletableFuture.completedFuture(null) : confirmVersion(seq);
    }

    /**
     * Returns the edit that {@code deriveEdit} makes of version {@code baseSeq}. If the caller may not read that version, the edit
     * must not repeat an attribute's value, such as a link or an image, and {@code requestedEdit} must not compare one with a guess.
     */
    CompletableFuture<Delta> deriveEdit(
            long baseSeq, Delta requestedEdit, Function<ByteChunks, CompletableFuture<Delta>> deriveEdit) {
        return readBase(baseSeq)
                .thenCompose(base -> deriveEdit.apply(base.chunks()))
                .thenCompose(edit -> confirmValues(baseSeq, requestedEdit, edit).thenApply(confirmed -> edit));
    }

    /** Reads version {@code seq} for a write whose answer shows its text, so the caller must be permitted to read it. */
    CompletableFuture<DocumentResponse.Content> readPermittedBase(long seq) {
        return readBase(seq).thenCompose(base -> confirmVersion(seq).thenApply(confirmed -> base));
    }

    /**
     * Returns whether version {@code seq} is the current one, or was at an earlier attempt under this call's Idempotency-Key, which may
     * itself have made it past.
     *
     * @param generation 0 for any
     */
    CompletableFuture<Boolean> wasCurrent(long seq, long generation) {
        return testHead(findVersionKey(CURRENT_VERSION_STEP, seq, generation), generation, seq, seq + 1);
    }

    /** Returns whether version {@code seq} did not exist yet at some attempt under this call's Idempotency-Key. False without one. */
    CompletableFuture<Boolean> wasFuture(long seq, long generation) {
        RequestKey key = findVersionKey(FUTURE_VERSION_STEP, seq, generation);
        return key == null ? CompletableFuture.completedFuture(false) : testHead(key, generation, 0, seq);
    }

    /**
     * Returns whether the head is at least {@code minSeq} and below {@code futureSeq}, or was so at an earlier attempt under {@code key}.
     * The owner's logged refusal of {@code futureSeq} is the record of that.
     */
    private CompletableFuture<Boolean> testHead(
            @Nullable RequestKey key, long generation, long minSeq, long futureSeq) {
        return sender.sendUnchecked(DocumentRequest.ReadEntries.HEAD, key)
                .thenApply(DocumentResponse.Entries.class::cast)
                .thenCompose(head -> generation == 0 || generation == head.generation()
                        ? readHeadSeq(head).thenApply(headSeq -> minSeq <= headSeq && headSeq < futureSeq)
                        : CompletableFuture.completedFuture(false))
                .thenCompose(isInRange -> isInRange && key != null
                        ? sender.sendUnchecked(new DocumentRequest.ReadContent(futureSeq), key)
                                .thenApply(version -> false)
                        : CompletableFuture.completedFuture(isInRange))
                .exceptionally(failure -> {
                    RefusalException refusal = HttpApi.toRefusal(failure);
                    if (refusal.getCode() != ErrorCode.FUTURE_SEQ) {
                        throw refusal;
                    }
                    return true;
                });
    }

    /** During a rolling upgrade, an owner of release 0.5.0 states its head only with the content. */
    private CompletableFuture<Long> readHeadSeq(DocumentResponse.Entries head) {
        OptionalLong headSeq = head.findHeadSeq();
        return headSeq.isPresent()
                ? CompletableFuture.completedFuture(headSeq.getAsLong())
                : sender.sendUnchecked(new DocumentRequest.ReadContent(0), null)
                        .thenApply(current -> ((DocumentResponse.Content) current).seq());
    }

    /** Returns a page of all authors. The caller may get only the names of users whose IDs it cannot have guessed. */
    CompletableFuture<List<Author>> readAllAuthors(String afterUser) {
        return sender.sendUnchecked(new DocumentRequest.ListAuthors(afterUser), null)
                .thenApply(page -> ((DocumentResponse.Authors) page).authors());
    }

    /** A refusal, as of a version that does not exist yet, holds for all attempts of the call. */
    private CompletableFuture<DocumentResponse.Content> readBase(long seq) {
        return confirmBase(seq)
                .thenCompose(confirmed -> sender.sendUnchecked(
                        new DocumentRequest.ReadContent(seq),
                        findKey(BASE_VERSION_STEP, new ByteWriter().writeVarint(seq))))
                .thenApply(DocumentResponse.Content.class::cast);
    }

    private @Nullable RequestKey findVersionKey(int step, long seq, long generation) {
        return findKey(step, new ByteWriter().writeVarint(seq).writeVarint(generation));
    }

    private @Nullable RequestKey findKey(int step, ByteWriter arguments) {
        return call.hasIdempotencyKey() ? call.createRequestKey(step, arguments.toByteArray()) : null;
    }

    /** Completes if the token permits reading version {@code seq}, or if that is the current one. */
    private CompletableFuture<Void> confirmVersion(long seq) {
        if (currentSeqs.contains(seq) || grant.getHistoryVersions().contains(seq)) {
            return CompletableFuture.completedFuture(null);
        }
        return wasCurrent(seq, 0).thenAccept(isCurrent -> {
            if (!isCurrent) {
                grant.requireVersion(seq);
            }
            currentSeqs.add(seq);
        });
    }

    private CompletableFuture<Void> confirmValues(long baseSeq, Delta requestedEdit, Delta derivedEdit) {
        if (grant.getHistoryVersions().contains(baseSeq)) {
            return CompletableFuture.completedFuture(null);
        }
        return call.convertInPieces(
                        (long) requestedEdit.getFormatBytes() + derivedEdit.getFormatBytes(),
                        () -> formatsWithText(requestedEdit) || formatsWithText(derivedEdit))
                .thenCompose(hasText -> hasText ? confirmVersion(baseSeq) : CompletableFuture.completedFuture(null));
    }

    private void requireBase(long seq) {
        if (seq < grant.historyFrom() && !currentSeqs.contains(seq)) {
            grant.requireVersion(seq);
        }
    }

    private static boolean formatsWithText(Delta edit) {
        return edit.getComponents().stream()
                .filter(Component::isRetain)
                .map(Component::attributes)
                .anyMatch(VersionAccess::containsTextValue);
    }

    private static boolean containsTextValue(Attributes change) {
        return change.toMap().entrySet().stream().anyMatch(entry -> isTextValue(entry.getKey(), entry.getValue()))
                || SuggestionMark.listMarks(change).stream()
                        .flatMap(mark -> mark.changes().entrySet().stream())
                        .anyMatch(entry -> isTextValue(
                                        entry.getKey(), entry.getValue().oldValue())
                                || isTextValue(entry.getKey(), entry.getValue().newValue()));
    }

    private static boolean isTextValue(String key, @Nullable Object value) {
        return value instanceof String && !ENUM_KEYS.contains(key) && !SuggestionMark.isMarkKey(key);
    }
}
