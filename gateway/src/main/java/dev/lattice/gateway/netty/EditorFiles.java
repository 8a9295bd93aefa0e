package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The editor's files. During a rolling upgrade a page and its assets come from gateways of different releases, so the page
 * contains its script and styles, and another release's asset is answered with its counterpart. See
 * journal/editor-assets.md. Thread-safe.
 */
final class EditorFiles {
    private static final String PAGE_PATH = "/index.html";
    /** No segment can start with a dot, so a path cannot leave the editor's directory. */
    private static final Pattern FILE_PATH = Pattern.compile("/(?:[\\w-]{1,64}/){0,4}[\\w-][\\w.-]{0,128}\\.(\\w+)");
    /** The bundler's name for an asset, with a hash of its content. */
    private static final Pattern ASSET_PATH = Pattern.compile("(/assets/[\\w-]+)-[\\w-]{8}(\\.\\w+)");

    private static final Pattern SCRIPT_ELEMENT = Pattern.compile("<script [^>]*src=\"\\.([^\"]+)\"></script>");
    private static final Pattern STYLE_ELEMENT = Pattern.compile("<link rel=\"stylesheet\" [^>]*href=\"\\.([^\"]+)\">");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "json", "application/json",
            "svg", "image/svg+xml",
            "png", "image/png",
            "woff2", "font/woff2");

    private final String connectSources;
    private final String frameAncestors;
    private final Map<String, ApiResponse> responses = new ConcurrentHashMap<>();

    /** The parameters are the values of the Content-Security-Policy directives {@code connect-src} and {@code frame-ancestors}. */
    EditorFiles(String connectSources, String frameAncestors) {
        this.connectSources = connectSources;
        this.frameAncestors = frameAncestors;
    }

    /** Returns a file, or throws {@code NOT_FOUND}. May block. */
    ApiResponse loadFile(String path) {
        return findFile(path.equals("/") ? PAGE_PATH : path)
                .or(() -> findCounterpart(path))
                .orElseThrow(() -> new RefusalException(ErrorCode.NOT_FOUND, "No resource has this path"));
    }

    private Optional<ApiResponse> findFile(String path) {
        return Optional.ofNullable(responses.computeIfAbsent(path, this::createResponse));
    }

    private @Nullable ApiResponse createResponse(String path) {
        Matcher matcher = FILE_PATH.matcher(path);
        String contentType = matcher.matches() ? CONTENT_TYPES.get(matcher.group(1)) : null;
        byte[] content = contentType == null ? null : readResource(path);
        if (contentType == null || content == null) {
            return null;
        }
        var scriptSources = new StringBuilder("'self'");
        var styleSources = new StringBuilder("'self'");
        if (path.equals(PAGE_PATH)) {
            String page = embedAssets(readText(path), STYLE_ELEMENT, "<style>%s</style>", styleSources);
            content = embedAssets(page, SCRIPT_ELEMENT, "<script type=\"module\">%s</script>", scriptSources)
                    .getBytes(StandardCharsets.UTF_8);
        }
        return new ApiResponse(200, contentType, content)
                .withHeader("ETag", "\"" + computeHash(content) + "\"")
                .withHeader(
                        "Cache-Control",
                        ASSET_PATH.matcher(path).matches() ? "public, max-age=31536000, immutable" : "no-cache")
                .withHeader(
                        "Content-Security-Policy",
                        "default-src 'none'; script-src " + scriptSources + "; style-src " + styleSources
                                + "; img-src 'self' data:; font-src 'self'; connect-src " + connectSources
                                + "; base-uri 'none'; form-action 'none'; frame-ancestors " + frameAncestors)
                .withHeader("Referrer-Policy", "no-referrer");
    }

    /** Returns this release's asset whose name differs from {@code path} only in its hash. */
    private Optional<ApiResponse> findCounterpart(String path) {
        Matcher requested = ASSET_PATH.matcher(path);
        if (!requested.matches()) {
            return Optional.empty();
        }
        return ASSET_PATH
                .matcher(readText(PAGE_PATH))
                .results()
                .filter(asset -> asset.group(1).equals(requested.group(1))
                        && asset.group(2).equals(requested.group(2)))
                .findFirst()
                .flatMap(asset -> findFile(asset.group()))
                .map(response -> response.withHeader("Cache-Control", "no-store"));
    }

    /** Replaces each {@code element} of {@code page} with its asset in {@code format}, and adds the asset's hash to {@code sources}. */
    private static String embedAssets(String page, Pattern element, String format, StringBuilder sources) {
        return element.matcher(page).replaceAll(reference -> {
            // These would end the element, or change how it is parsed. They can occur only in literals.
            String text = readText(reference.group(1))
                    .replaceAll("(?i)</(script|style)", "<\\\\/$1")
                    .replace("<!--", "\\x3C!--");
            sources.append(" 'sha256-" + computeHash(text.getBytes(StandardCharsets.UTF_8)) + "'");
            return Matcher.quoteReplacement(format.replace("%s", text));
        });
    }

    private static String computeHash(byte[] content) {
        return Base64.getEncoder().encodeToString(Sha256.createDigest().digest(content));
    }

    private static String readText(String path) {
        byte[] content = readResource(path);
        return content == null ? "" : new String(content, StandardCharsets.UTF_8);
    }

    private static byte @Nullable [] readResource(String path) {
        try (InputStream file = EditorFiles.class.getResourceAsStream("/editor" + path)) {
            return file == null ? null : file.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
