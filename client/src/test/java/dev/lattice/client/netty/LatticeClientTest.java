package dev.lattice.client.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.client.ClientSettings;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.ReceivedEntry;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.util.ExceptionUtils;

@Timeout(60)
class LatticeClientTest {
    private static final String KEY_STORE_PASSWORD = "test-only";

    private final EchoGateway gateway = new EchoGateway(null);
    private final LatticeClient client =
            new LatticeClient(gateway.createSettings("http", "localhost"), () -> EchoGateway.TOKEN);

    @AfterEach
    void closeClientAndGateway() {
        client.close();
        gateway.close();
    }

    @Test
    void savesEditsFromManyThreads() throws Exception {
        SharedDocument document = client.openDocument("deal-42").get();

        List<CompletableFuture<Long>> saves = IntStream.range(0, 2000)
                .parallel()
                .mapToObj(index -> appendText(document, "x"))
                .toList();
        long lastSeq = document.waitUntilSaved().get();

        assertThat(saves).allMatch(save -> save.isDone() && save.join() > 1 && save.join() <= lastSeq);
        assertThat(document.getText()).isEqualTo("x".repeat(2000) + "\n");
        assertThat(document.getSeq()).isEqualTo(lastSeq);
    }

    @Test
    void savesLargePasteAndResendsAfterDisconnect() throws Exception {
        SharedDocument document = client.openDocument("deal-42").get();

        assertThat(appendText(document, "你".repeat(2_000_000)).get()).isEqualTo(2);
        assertThat(appendText(document, EchoGateway.DISCONNECT_TEXT).get()).isEqualTo(3);
    }

    @Test
    void invalidAndRejectedEditsFailTheirFuturesAndEditingContinues() throws Exception {
        SharedDocument document = client.openDocument("deal-42").get();

        assertThatThrownBy(appendText(document, "\r")::get).hasCauseInstanceOf(InvalidDeltaException.class);
        assertThatThrownBy(appendText(document, EchoGateway.REJECTED_TEXT)::get)
                .hasMessageContaining("document_frozen");

        assertThat(appendText(document, "saved").get()).isEqualTo(2);
        assertThat(document.getText()).isEqualTo("saved\n");
    }

    @Test
    void closingFailsUnsavedAndLaterEdits() throws Exception {
        SharedDocument document = client.openDocument("deal-42").get();
        gateway.close();
        CompletableFuture<Long> unsaved = appendText(document, "x");

        client.close();

        assertThatThrownBy(unsaved::get).hasMessageContaining("The document is closed");
        assertThatThrownBy(appendText(document, "y")::get).hasMessageContaining("The document is closed");
        assertThat(document.getText()).isEqualTo("x\n");
    }

    @Test
    void statusCode400OfAProxyFailsNoEdit() throws Exception {
        SharedDocument document = client.openDocument("deal-42").get();
        gateway.handshakeRefusals.add("<h1>400 Bad Request</h1>");

        assertThat(appendText(document, EchoGateway.DISCONNECT_TEXT).get()).isEqualTo(2);
    }

    @Test
    void checkedExceptionOfACallbackLeavesNoFutureIncomplete() throws Exception {
        var listener = new DocumentListener() {
            @Override
            public void onEntry(ReceivedEntry entry) {
                ExceptionUtils.throwAsUncheckedException(new IOException("Listener failure"));
            }
        };
        SharedDocument document = client.openDocument("deal-42", listener).get();

        assertThat(appendText(document, "x").get(30, TimeUnit.SECONDS)).isEqualTo(2);
        CompletableFuture<Long> failed = document.edit(content -> {
            throw ExceptionUtils.throwAsUncheckedException(new IOException("Edit failure"));
        });
        assertThatThrownBy(() -> failed.get(30, TimeUnit.SECONDS)).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void unsupportedProtocolFailsOpen() {
        gateway.handshakeRefusals.add("{\"code\":\"unsupported_protocol\"}");

        assertThatThrownBy(client.openDocument("deal-42")::get).hasMessageContaining("unsupported_protocol");
    }

    @Test
    void opensAlthoughTheFirstCallOfTheSupplierNeverReturns() throws Exception {
        var blockedToken = new CompletableFuture<String>();
        var isFirstCall = new AtomicBoolean(true);
        try (var blocked = new LatticeClient(
                gateway.createSettings("ws", "localhost"),
                () -> isFirstCall.getAndSet(false) ? blockedToken.join() : EchoGateway.TOKEN)) {
            try {
                assertThat(blocked.openDocument("deal-42").get().getText()).isEqualTo("\n");
            } finally {
                blockedToken.complete("");
            }
        }
    }

    @Test
    void wrongTokenFailsOpenWithItsCode() {
        try (var unauthorized = new LatticeClient(gateway.createSettings("ws", "localhost"), () -> "wrong")) {
            assertThatThrownBy(unauthorized.openDocument("deal-42")::get)
                    .hasMessageContaining("invalid_token: Wrong signature");
        }
    }

    @Test
    void tlsVerifiesCertificateAndHostName(@TempDir Path directory) throws Exception {
        KeyStore keyStore = createLocalhostKeyStore(directory.resolve("gateway.p12"));
        var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keyManagers.init(keyStore, KEY_STORE_PASSWORD.toCharArray());
        var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(keyStore);
        SslContext trusting =
                SslContextBuilder.forClient().trustManager(trustManagers).build();

        try (var secure =
                        new EchoGateway(SslContextBuilder.forServer(keyManagers).build());
                var secureClient = new LatticeClient(
                        secure.createSettings("https", "localhost"), () -> EchoGateway.TOKEN, trusting)) {
            assertThat(appendText(secureClient.openDocument("deal-42").get(), "x")
                            .get())
                    .isEqualTo(2);
            assertThat(getFirstFailure(secure.createSettings("wss", "localhost"), null))
                    .contains("SSLHandshakeException");
            assertThat(getFirstFailure(secure.createSettings("wss", "127.0.0.1"), trusting))
                    .contains("SSLHandshakeException");
        }
    }

    private static CompletableFuture<Long> appendText(SharedDocument document, String text) {
        return document.edit(content -> Delta.insertAt(content.getLength() - 1, text));
    }

    private static String getFirstFailure(ClientSettings settings, @Nullable SslContext sslContext) throws Exception {
        var failure = new CompletableFuture<String>();
        try (var failingClient = new LatticeClient(settings, () -> EchoGateway.TOKEN, sslContext)) {
            failingClient.openDocument("deal-42", new DocumentListener() {
                @Override
                public void onConnectionFailure(String cause) {
                    failure.complete(cause);
                }
            });
            return failure.get();
        }
    }

    private static KeyStore createLocalhostKeyStore(Path file) throws Exception {
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=localhost",
                        "-ext",
                        "SAN=dns:localhost",
                        "-keystore",
                        file.toString(),
                        "-storepass",
                        KEY_STORE_PASSWORD)
                .redirectErrorStream(true)
                .start();
        String output = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(keytool.waitFor()).as(output).isZero();
        return KeyStore.getInstance(file.toFile(), KEY_STORE_PASSWORD.toCharArray());
    }
}
