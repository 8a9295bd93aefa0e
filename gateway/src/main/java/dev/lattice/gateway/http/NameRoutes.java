package dev.lattice.gateway.http;

import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The display names of the users whose IDs every viewer gets from the open conflicts and the freeze. See docs/lawyers/history.md. */
final class NameRoutes {
    static final List<ApiRoute> ROUTES =
            List.of(new ApiRoute("GET", "/v1/documents/{id}/names", Role.VIEWER, 0, NameRoutes::listNames));

    private NameRoutes() {}

    private static CompletableFuture<ApiResponse> listNames(ApiCall call) {
        return call.requestOwner(
                        new DocumentRequest.ListConflicts(call.getGrant().user()), DocumentResponse.Conflicts.class)
                .thenCompose(list -> readFreezeUsers(call).thenCompose(freezeUsers -> {
                    Set<String> users = new HashSet<>(freezeUsers);
                    list.conflicts().forEach(conflict -> users.addAll(conflict.users()));
                    return readAuthors(call, users, Set.copyOf(freezeUsers));
                }))
                .thenApply(authors -> ApiResponse.createJson(200, json -> json.writePOJOField("authors", authors)));
    }

    /** Returns the display name of each of {@code users} who has one. */
    static CompletableFuture<Map<String, String>> readNames(ApiCall call, Set<String> users) {
        return readAuthors(call, users, Set.of())
                .thenApply(authors -> authors.stream().collect(Collectors.toMap(Author::user, Author::name)));
    }

    /** Returns the user who froze the document, if any. */
    static CompletableFuture<List<String>> readFreezeUsers(ApiCall call) {
        return call.requestOwner(new DocumentRequest.ReadFreeze(), DocumentResponse.Frozen.class)
                .thenApply(freeze -> List.of(freeze.user()))
                .exceptionally(failure -> {
                    RefusalException refusal = HttpApi.toRefusal(failure);
                    if (refusal.getCode() != ErrorCode.NOT_FOUND) {
                        throw refusal;
                    }
                    return List.of();
                });
    }

    /**
     * Returns those of {@code users} who have a name. A caller can put guessed IDs in a suggestion or a mark, so with {@code historyFrom}
     * it gets only {@code publicUsers}, the later authors, and those who have a suggestion in that version.
     */
    private static CompletableFuture<List<Author>> readAuthors(
            ApiCall call, Set<String> users, Set<String> publicUsers) {
        CompletableFuture<List<Author>> named =
                selectAuthors(call.getVersions()::readAllAuthors, users, "", new ArrayList<>());
        if (call.getGrant().getFirstAttributedSeq() == 1) {
            return named;
        }
        return named.thenCompose(authors -> {
            Set<String> hiddenUsers = authors.stream().map(Author::user).collect(Collectors.toCollection(HashSet::new));
            hiddenUsers.removeAll(publicUsers);
            hiddenUsers.remove(call.getGrant().user());
            return removeSharedAuthors(call, hiddenUsers)
                    .thenCompose(removed -> selectAuthors(
                            afterUser -> call.requestOwner(
                                            new DocumentRequest.ListAuthors(afterUser), DocumentResponse.Authors.class)
                                    .thenApply(DocumentResponse.Authors::authors),
                            hiddenUsers,
                            "",
                            new ArrayList<>()))
                    .thenApply(laterAuthors -> {
                        laterAuthors.forEach(author -> hiddenUsers.remove(author.user()));
                        return authors.stream()
                                .filter(author -> !hiddenUsers.contains(author.user()))
                                .toList();
                    });
        });
    }

    /** Removes from {@code users} those who have a suggestion in version {@code historyFrom}, if that exists. */
    private static CompletableFuture<Boolean> removeSharedAuthors(ApiCall call, Set<String> users) {
        if (users.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        return HistoryRoutes.readVersion(call, call.getGrant().historyFrom())
                .thenCompose(shared -> call.convertInPieces(
                        shared.chunks().size(), () -> SuggestionRoutes.listAuthors(new ChunkedDelta(shared.chunks()))))
                .thenApply(users::removeAll)
                .exceptionally(failure -> {
                    RefusalException refusal = HttpApi.toRefusal(failure);
                    if (refusal.getCode() != ErrorCode.FUTURE_SEQ) {
                        throw refusal;
                    }
                    return false;
                });
    }

    /** Adds to {@code found} those of {@code users} that follow {@code afterUser} in the pages of {@code readPage}. */
    private static CompletableFuture<List<Author>> selectAuthors(
            Function<String, CompletableFuture<List<Author>>> readPage,
            Set<String> users,
            String afterUser,
            List<Author> found) {
        if (found.size() == users.size()) {
            return CompletableFuture.completedFuture(found);
        }
        return readPage.apply(afterUser).thenCompose(page -> {
            page.stream().filter(author -> users.contains(author.user())).forEach(found::add);
            return page.size() < Author.PAGE_SIZE
                    ? CompletableFuture.completedFuture(found)
                    : selectAuthors(readPage, users, page.get(page.size() - 1).user(), found);
        });
    }
}
