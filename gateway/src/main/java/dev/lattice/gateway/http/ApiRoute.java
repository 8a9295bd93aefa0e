package dev.lattice.gateway.http;

import dev.lattice.gateway.auth.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One operation on a document, or on all documents if its path names none.
 *
 * @param path as in docs/openapi.yaml: {@code {id}} is the document, and any other {@code {name}} is a path parameter
 * @param requiredRole checked, with the token's document, before the body is read
 * @param queryParameters the names that the route accepts
 * @param acceptsIfMatch whether the handler enforces that header. Other routes refuse it
 */
public record ApiRoute(
        String method,
        String path,
        Role requiredRole,
        int maxBodyBytes,
        Handler handler,
        List<String> queryParameters,
        boolean acceptsIfMatch) {
    ApiRoute(
            String method,
            String path,
            Role requiredRole,
            int maxBodyBytes,
            Handler handler,
            List<String> queryParameters) {
        this(method, path, requiredRole, maxBodyBytes, handler, queryParameters, false);
    }

    /** Creates a route whose only query parameter is {@code generation}. */
    ApiRoute(String method, String path, Role requiredRole, int maxBodyBytes, Handler handler) {
        this(method, path, requiredRole, maxBodyBytes, handler, List.of("generation"));
    }

    /** Runs on the event loop. It refuses by throwing, or failing the future with, a {@link RefusalException}. */
    @FunctionalInterface
    public interface Handler {
        CompletableFuture<ApiResponse> handleCall(ApiCall call);
    }

    ApiRoute withQueryParameters(String... names) {
        List<String> allNames =
                Stream.concat(Stream.of(names), queryParameters.stream()).toList();
        return new ApiRoute(method, path, requiredRole, maxBodyBytes, handler, allNames, acceptsIfMatch);
    }

    ApiRoute withIfMatch() {
        return new ApiRoute(method, path, requiredRole, maxBodyBytes, handler, queryParameters, true);
    }

    /** Every route of GET also answers HEAD, whose body the HTTP codec omits. */
    Stream<String> listMethods() {
        return isRead() ? Stream.of(method, "HEAD") : Stream.of(method);
    }

    boolean acceptsMethod(String requestMethod) {
        return method.equals(requestMethod) || (isRead() && requestMethod.equals("HEAD"));
    }

    boolean isRead() {
        return method.equals("GET");
    }

    boolean isWrite() {
        return !isRead() && !path.endsWith("/convert");
    }

    boolean isCreation() {
        return method.equals("PUT") && path.endsWith("/{id}");
    }

    /** The other writes change something that the document's ETag does not describe. */
    boolean acceptsIfNoneMatch() {
        return isRead() || isCreation() || acceptsIfMatch;
    }

    /** Returns whether the handler limits its answer to the token's documents. */
    boolean isPrefixQuery() {
        return queryParameters.contains("prefix");
    }

    /** Ignoring a misspelled parameter would answer another question than the caller asked. */
    void requireKnownParameters(Set<String> names) {
        for (String name : names) {
            if (!queryParameters.contains(name)) {
                throw Json.createMalformed(
                        "Unknown parameter " + name + ": this request accepts " + String.join(", ", queryParameters));
            }
        }
    }

    /** Returns the path parameters, or nothing if {@code requestPath} is not this route's. */
    Optional<Map<String, String>> matchPath(String requestPath) {
        String[] expectedSegments = path.split("/", -1);
        String[] actualSegments = requestPath.split("/", -1);
        if (expectedSegments.length != actualSegments.length) {
            return Optional.empty();
        }
        var parameters = new HashMap<String, String>();
        for (int index = 0; index < expectedSegments.length; index++) {
            String expected = expectedSegments[index];
            if (expected.startsWith("{")) {
                parameters.put(expected.substring(1, expected.length() - 1), actualSegments[index]);
            } else if (!expected.equals(actualSegments[index])) {
                return Optional.empty();
            }
        }
        return Optional.of(parameters);
    }
}
