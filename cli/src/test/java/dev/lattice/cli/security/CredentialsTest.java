package dev.lattice.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.CommandResult;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.netty.ClusterCredentials;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsTest {
    @TempDir
    Path directory;

    /** Every port of the node is already taken, so a node that tried to listen would fail with another message. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "gateway --port PORT --sequencers 127.0.0.1:PORT",
                "sequencer --port PORT --id s1 --advertise localhost --coordinators 127.0.0.1:PORT --data-dir DIR",
                "coordinator --address 127.0.0.1:PORT --coordinators 127.0.0.1:PORT --data-dir DIR"
            })
    void nodeRefusesToListenBeyondLoopbackWithoutCredentials(String command) throws IOException {
        try (var occupied = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String[] arguments = Stream.of((command + " --bind 0.0.0.0 --monitoring-port PORT").split(" "))
                    .map(argument -> argument.equals("DIR")
                            ? directory.toString()
                            : argument.replace("PORT", Integer.toString(occupied.getLocalPort())))
                    .toArray(String[]::new);

            CommandResult.runCommand(arguments).assertFailure("--credentials is required");
        }
        assertThat(directory).isEmptyDirectory();
    }

    /** A client that trusts the server's authority is refused by the server's own check. */
    @ParameterizedTest
    @CsvSource({"own, own, delivered", "other, other, closed", "other, own, closed", "own, other, closed", ", , closed"
    })
    void linkNeedsCredentialsOfTheSameCluster(
            @Nullable String certificateSource, @Nullable String authoritySource, String expectedEvent)
            throws Exception {
        ClusterCredentials serverCredentials = CredentialsCommand.generateCredentials(directory.resolve("own"));
        CredentialsCommand.generateCredentials(directory.resolve("other"));
        ClusterCredentials clientCredentials = certificateSource == null
                ? null
                : combineCredentials(certificateSource, Objects.requireNonNull(authoritySource));
        var event = new CompletableFuture<String>();
        var listener = new LinkListener() {
            @Override
            public void onFrame(Link link, ByteReader frame) {
                event.complete("delivered");
            }

            @Override
            public void onClose(Link link) {
                event.complete("closed");
            }
        };

        try (var loop = new NettyEventLoop("test")) {
            var server = new NettyNetwork(loop, serverCredentials);
            var client = new NettyNetwork(loop, clientCredentials);
            String address = "127.0.0.1:" + server.bind("127.0.0.1", 0);
            loop.execute(() -> {
                server.listen(Network.Service.ADMIN, link -> listener);
                client.connect(address, Network.Service.ADMIN, listener).send(writer -> writer.writeByte(1));
            });

            assertThat(event.get(30, TimeUnit.SECONDS)).isEqualTo(expectedEvent);
        }
    }

    private ClusterCredentials combineCredentials(String certificateSource, String authoritySource) throws IOException {
        var combined = new ClusterCredentials(Files.createDirectory(directory.resolve("combined")));
        var identity = new ClusterCredentials(directory.resolve(certificateSource));
        Files.copy(identity.getCertificateFile(), combined.getCertificateFile());
        Files.copy(identity.getKeyFile(), combined.getKeyFile());
        Files.copy(
                new ClusterCredentials(directory.resolve(authoritySource)).getAuthorityFile(),
                combined.getAuthorityFile());
        return combined;
    }
}
