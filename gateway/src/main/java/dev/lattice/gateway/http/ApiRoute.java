package dev.lattice.gateway.http;

import dev.lattice.gateway.auth.Role;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One operation on a document, or on all documents if its path names none.
 *
 * @param path as in docs/openapi.yaml: {@code {id}} is the document, and any other {@code {name}} is a path parameter
 * @param requiredRole checked, with the token's document, before the body is read
 */
public record ApiRoute(String method, String path, Role requiredRole, int maxBodyBytes, Handler handler) {
    /** Runs on the event loop. It refuses by throwing, or failing the future with, a {@link RefusalException}. */
    @FunctionalInterface
    public interface Handler {
        CompletableFuture<ApiResponse> handleCall(ApiCall call);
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
