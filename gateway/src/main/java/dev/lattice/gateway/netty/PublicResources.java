package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What needs no token: health checks, metrics and the editor's files. Thread-safe. */
final class PublicResources {
    /** No segment can start with a dot, so a path cannot leave the editor's directory. */
    private static final Pattern EDITOR_PATH = Pattern.compile("/(?:[\\w-]{1,64}/){0,4}[\\w-][\\w.-]{0,128}\\.(\\w+)");

    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "json", "application/json",
            "svg", "image/svg+xml",
            "png", "image/png",
            "woff2", "font/woff2");

    private final BooleanSupplier readiness;
    private final @Nullable Supplier<String> metricsSupplier;
    private final String contentSecurityPolicy;
    private final Map<String, ApiResponse> editorFiles = new ConcurrentHashMap<>();

    PublicResources(
            BooleanSupplier readiness, @Nullable Supplier<String> metricsSupplier, String contentSecurityPolicy) {
        this.readiness = readiness;
        this.metricsSupplier = metricsSupplier;
        this.contentSecurityPolicy = contentSecurityPolicy;
    }

    /** Returns the answer to a health check, which must not wait behind background work. */
    Optional<ApiResponse> findHealthResponse(String path) {
        return switch (path) {
            case "/healthz" -> Optional.of(ApiResponse.createText(200, "ok\n"));
            case "/readyz" ->
                Optional.of(
                        readiness.getAsBoolean()
                                ? ApiResponse.createText(200, "ready\n")
                                : ApiResponse.createProblem(
                                        new RefusalException(
                                                ErrorCode.UNAVAILABLE,
                                                "The gateway is stopping, is degraded, is near its limit on open files, has no token keys or reaches no owner")));
            default -> Optional.empty();
        };
    }

    /** Returns the metrics or an editor file, or throws {@code NOT_FOUND}. May block. */
    ApiResponse loadResource(String path) {
        if (path.equals("/metrics") && metricsSupplier != null) {
            return new ApiResponse(
                    200,
                    "text/plain; version=0.0.4; charset=utf-8",
                    metricsSupplier.get().getBytes(StandardCharsets.UTF_8));
        }
        return editorFiles.computeIfAbsent(path.equals("/") ? "/index.html" : path, this::loadEditorFile);
    }

    private ApiResponse loadEditorFile(String path) {
        Matcher matcher = EDITOR_PATH.matcher(path);
        String contentType = matcher.matches() ? CONTENT_TYPES.get(matcher.group(1)) : null;
        try (InputStream file =
                contentType == null ? null : PublicResources.class.getResourceAsStream("/editor" + path)) {
            if (contentType == null || file == null) {
                throw new RefusalException(ErrorCode.NOT_FOUND, "No resource has this path");
            }
            // The names of the bundler's assets contain a hash of their content.
            return new ApiResponse(200, contentType, file.readAllBytes())
                    .withHeader(
                            "Cache-Control",
                            path.startsWith("/assets/") ? "public, max-age=31536000, immutable" : "no-cache")
                    .withHeader("Content-Security-Policy", contentSecurityPolicy)
                    .withHeader("Referrer-Policy", "no-referrer");
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
