package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.protocol.ErrorCode;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which web pages may use the gateway: its own, those of other gateways, and the configured origins. */
final class OriginPolicy {
    private static final String ANY_ORIGIN = "*";

    private final Set<String> allowedOrigins = new HashSet<>();
    private final String connectSources;
    private final ApiResponse editorSettings;

    OriginPolicy(List<URI> gatewayUrls, List<String> otherOrigins) {
        List<String> gatewayOrigins =
                gatewayUrls.stream().map(OriginPolicy::toOrigin).toList();
        allowedOrigins.addAll(gatewayOrigins);
        otherOrigins.forEach(
                origin -> allowedOrigins.add(origin.equals(ANY_ORIGIN) ? origin : toOrigin(URI.create(origin))));
        connectSources = gatewayOrigins.stream()
                .map(origin -> " " + origin + " " + origin.replaceFirst("^http", "ws"))
                .collect(Collectors.joining("", "'self'", ""));
        editorSettings = ApiResponse.createJson(200, json -> json.writeObjectField("gatewayOrigins", gatewayOrigins))
                .withHeader("Access-Control-Allow-Origin", ANY_ORIGIN);
    }

    /** Throws {@code FORBIDDEN} unless a page from {@code origin} may call the gateway at {@code host}. */
    void requireAllowedOrigin(String origin, @Nullable String host) {
        boolean isSameOrigin = origin.equalsIgnoreCase("http://" + host) || origin.equalsIgnoreCase("https://" + host);
        if (!isSameOrigin && !allowedOrigins.contains(ANY_ORIGIN) && !allowedOrigins.contains(origin)) {
            throw new RefusalException(
                    ErrorCode.FORBIDDEN, "The request's Origin is not among the gateway's allowed origins");
        }
    }

    /** Tells the editor the gateways' origins, the first of which is its own. Pages of the other gateways read it too. */
    Optional<ApiResponse> findEditorSettings(String path) {
        return path.equals("/editor.json") ? Optional.of(editorSettings) : Optional.empty();
    }

    /** Returns the sources that the editor's Content-Security-Policy lets it connect to. */
    String getConnectSources() {
        return connectSources;
    }

    /** Returns the pages that the editor's Content-Security-Policy lets frame it. */
    static String formatFrameAncestors(List<URI> origins) {
        return origins.isEmpty()
                ? "'none'"
                : origins.stream().map(OriginPolicy::toOrigin).collect(Collectors.joining(" "));
    }

    /** Returns the form that browsers send: lower case, without a default port or a path. */
    private static String toOrigin(URI url) {
        boolean isHttps = "https".equals(url.getScheme());
        if (url.getHost() == null || (!isHttps && !"http".equals(url.getScheme()))) {
            throw new IllegalArgumentException(
                    "An origin must be http://HOST[:PORT] or https://HOST[:PORT], not " + url);
        }
        boolean hasDefaultPort = url.getPort() == -1 || url.getPort() == (isHttps ? 443 : 80);
        return url.getScheme() + "://" + url.getHost().toLowerCase(Locale.ROOT)
                + (hasDefaultPort ? "" : ":" + url.getPort());
    }
}
