package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ClientMessage;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Optional;

/**
 * The server's side of the opening handshake (RFC 6455, section 4.2). Netty's handshaker would install a frame encoder,
 * which {@link WebSocketOutput} replaces, and would accept a client that offers no subprotocol.
 */
final class WebSocketHandshake {
    private static final String PATH_PREFIX = "/v1/documents/";
    private static final String PATH_SUFFIX = "/stream";
    private static final String KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

    private WebSocketHandshake() {}

    /** Returns the document ID, which may be invalid, if {@code path} is that of a stream. */
    static Optional<String> findDocumentId(String path) {
        int endIndex = path.length() - PATH_SUFFIX.length();
        return path.startsWith(PATH_PREFIX) && path.endsWith(PATH_SUFFIX) && endIndex > PATH_PREFIX.length()
                ? Optional.of(path.substring(PATH_PREFIX.length(), endIndex))
                : Optional.empty();
    }

    /** Returns the encoded 101 response, or throws a {@link RefusalException}. */
    static byte[] createResponse(HttpRequest request) {
        HttpHeaders headers = request.headers();
        String key = headers.get(HttpHeaderNames.SEC_WEBSOCKET_KEY);
        if (!request.method().equals(HttpMethod.GET)
                || key == null
                || !headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
                || !headers.contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
                || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)) {
            throw new RefusalException(
                    ErrorCode.MALFORMED_REQUEST, "This resource needs a WebSocket version 13 handshake");
        }
        if (!headers.containsValue(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, ClientMessage.SUBPROTOCOL, false)) {
            throw new RefusalException(
                    ErrorCode.UNSUPPORTED_PROTOCOL, "Sec-WebSocket-Protocol must offer " + ClientMessage.SUBPROTOCOL);
        }
        return ("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "
                        + computeAcceptValue(key) + "\r\nSec-WebSocket-Protocol: " + ClientMessage.SUBPROTOCOL
                        + "\r\n\r\n")
                .getBytes(StandardCharsets.US_ASCII);
    }

    private static String computeAcceptValue(String key) {
        try {
            byte[] digest =
                    MessageDigest.getInstance("SHA-1").digest((key + KEY_SUFFIX).getBytes(StandardCharsets.US_ASCII));
            return Base64.getEncoder().encodeToString(digest);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("Every Java platform provides SHA-1", exception);
        }
    }
}
