package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.protocol.ErrorCode;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What needs no token: health checks, metrics and the editor's files. Thread-safe. */
final class PublicResources {
    /** Some mail programs percent-encode or drop the {@code #} of an editor link, which makes its fragment a part of the path. */
    private static final Pattern EDITOR_LINK_PATH =
            Pattern.compile("/+(?:editor/*)?(?:(?:#|(?=\\w+=))(.*))?", Pattern.DOTALL);

    private final String encodedGatewayId;
    private final BooleanSupplier readiness;
    private final @Nullable Supplier<String> metricsSupplier;
    private final EditorFiles editorFiles;

    PublicResources(
            String gatewayId,
            BooleanSupplier readiness,
            @Nullable Supplier<String> metricsSupplier,
            EditorFiles editorFiles) {
        this.encodedGatewayId = URLEncoder.encode(gatewayId, StandardCharsets.UTF_8);
        this.readiness = readiness;
        this.metricsSupplier = metricsSupplier;
        this.editorFiles = editorFiles;
    }

    /** Returns the answer to a health check, which must not wait behind background work. */
    Optional<ApiResponse> findHealthResponse(String path) {
        return switch (path) {
            case "/healthz" -> Optional.of(ApiResponse.createText(200, "ok\n"));
            case "/readyz" ->
                Optional.of(
                        readiness.getAsBoolean()
                                ? ApiResponse.createText(200, "ready\n").withHeader("Lattice-Gateway", encodedGatewayId)
                                : ApiResponse.createProblem(
                                        new RefusalException(
                                                ErrorCode.UNAVAILABLE,
                                                "The gateway is stopping, is degraded, is near its limit on open files, has no token keys, has an expired certificate or reaches no owner")));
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
        Matcher link = EDITOR_LINK_PATH.matcher(path);
        return !path.equals("/") && link.matches() ? redirectToEditor(link.group(1)) : editorFiles.loadFile(path);
    }

    /** If {@code fragment} is null, the browser keeps that of its link. */
    private static ApiResponse redirectToEditor(@Nullable String fragment) {
        try {
            return ApiResponse.createText(302, "")
                    .withHeader("Location", new URI(null, null, "/", fragment).toASCIIString());
        } catch (URISyntaxException exception) {
            throw new RefusalException(ErrorCode.NOT_FOUND, "The path is not a valid editor link");
        }
    }
}
