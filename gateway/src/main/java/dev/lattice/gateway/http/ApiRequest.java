package dev.lattice.gateway.http;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The head of an HTTP request.
 *
 * @param path percent-decoded
 */
public record ApiRequest(
        String method,
        String path,
        Map<String, List<String>> query,
        @Nullable String authorization,
        @Nullable String idempotencyKey,
        @Nullable String contentType,
        @Nullable String ifMatch,
        @Nullable String ifNoneMatch) {
    public ApiRequest(
            String method,
            String path,
            Map<String, List<String>> query,
            @Nullable String authorization,
            @Nullable String idempotencyKey,
            @Nullable String contentType) {
        this(method, path, query, authorization, idempotencyKey, contentType, null, null);
    }

    public ApiRequest(String method, String path, Map<String, List<String>> query, @Nullable String authorization) {
        this(method, path, query, authorization, null, null);
    }
}
