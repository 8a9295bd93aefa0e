package dev.lattice.gateway.http;

import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The display names of the users whose IDs every viewer gets from the open conflicts and the freeze. See docs/lawyers/history.md. */
final class NameRoutes {
    static final List<ApiRoute> ROUTES =
            List.of(new ApiRoute("GET", "/v1/documents/{id}/names", Role.VIEWER, 0, NameRoutes::listNames));

    private NameRoutes() {}

    private static CompletableFuture<ApiResponse> listNames(ApiCall call) {
        var request = new DocumentRequest.ListConflicts(
                call.getGrant().user(), call.getGrant().getFirstAttributedSeq());
        return call.requestOwner(request, DocumentResponse.Conflicts.class)
                .thenCompose(list -> readFreezeUsers(call).thenCompose(freezeUsers -> {
                    Set<String> users = new HashSet<>(freezeUsers);
                    list.conflicts().forEach(conflict -> users.addAll(conflict.users()));
                    return readAuthors(call, users, "", new ArrayList<>());
                }))
                .thenApply(authors -> ApiResponse.createJson(200, json -> json.writePOJOField("authors", authors)));
    }

    /** Returns the display name of each of {@code users} who has one. */
    static CompletableFuture<Map<String, String>> readNames(ApiCall call, Set<String> users) {
        return users.isEmpty()
                ? CompletableFuture.completedFuture(Map.of())
                : readAuthors(call, users, "", new ArrayList<>())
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

    /** Adds to {@code found} those of {@code users} that follow {@code afterUser} and have a name. */
    private static CompletableFuture<List<Author>> readAuthors(
            ApiCall call, Set<String> users, String afterUser, List<Author> found) {
        return call.requestOwner(new DocumentRequest.ListAuthors(afterUser), DocumentResponse.Authors.class)
                .thenCompose(response -> {
                    List<Author> page = response.authors();
                    page.stream()
                            .filter(author -> users.contains(author.user()))
                            .forEach(found::add);
                    return page.size() < Author.PAGE_SIZE || found.size() == users.size()
                            ? CompletableFuture.completedFuture(found)
                            : readAuthors(call, users, page.get(page.size() - 1).user(), found);
                });
    }
}
