package dev.lattice.coordination.zookeeper;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The blocking client of {@link ControlServer}. */
final class ControlClient implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlClient.class);
    private static final int REPORT_TIMEOUT_MILLIS = 2_000;
    private static final int COMMAND_TIMEOUT_MILLIS = 10_000;
    private static final int MAX_RESPONSE_BYTES = 65_536;

    private final @Nullable SSLSocketFactory socketFactory;
    private final ExecutorService executor;

    ControlClient(Ensemble ensemble) {
        socketFactory = ensemble.credentials() == null
                ? null
                : ZooKeeperTls.createContext(ensemble.credentials()).getSocketFactory();
        executor = Executors.newFixedThreadPool(
                ensemble.members().size(), new DefaultThreadFactory("coordinator-poll", true));
    }

    /** Asks {@code members} in parallel, and returns a mutable map of the reports of those that answer. */
    Map<MemberAddress, MemberReport> fetchReports(List<MemberAddress> members) {
        var responses = new LinkedHashMap<MemberAddress, CompletableFuture<Optional<MemberReport>>>();
        members.forEach(member -> responses.put(member, requestReport(member)));
        var reports = new LinkedHashMap<MemberAddress, MemberReport>();
        responses.forEach((member, response) -> response.join().ifPresent(report -> reports.put(member, report)));
        return reports;
    }

    /** The result is empty if {@code member} does not answer. */
    CompletableFuture<Optional<MemberReport>> requestReport(MemberAddress member) {
        return CompletableFuture.supplyAsync(() -> fetchReport(member), executor);
    }

    void initializeDisk(MemberAddress member) {
        sendCommand(member, ControlServer.DATABASE_PATH, "");
    }

    void stopElection(MemberAddress member) {
        sendCommand(member, ControlServer.ELECTION_STOP_PATH, "");
    }

    void startNewGenerations(MemberAddress member) {
        sendCommand(member, ControlServer.GENERATIONS_PATH, "");
    }

    void setLostMembers(MemberAddress member, List<MemberAddress> lostMembers) {
        sendCommand(
                member,
                ControlServer.LOST_MEMBERS_PATH,
                lostMembers.stream().map(MemberAddress::toString).collect(Collectors.joining(",")));
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private Optional<MemberReport> fetchReport(MemberAddress member) {
        try {
            byte[] body = readReport(member);
            return Optional.of(Json.decodeValue(body, MemberReport.class));
        } catch (IOException | UncheckedIOException exception) {
            LOGGER.debug("No report from coordinator={}: {}", member, exception.toString());
            return Optional.empty();
        }
    }

    private byte[] readReport(MemberAddress member) throws IOException {
        HttpURLConnection connection = openConnection(member, ControlServer.REPORT_PATH, REPORT_TIMEOUT_MILLIS);
        try {
            return readResponse(connection);
        } catch (IOException exception) {
            // A TLS handshake that has timed out would keep its socket open.
            connection.disconnect();
            throw exception;
        }
    }

    private void sendCommand(MemberAddress member, String path, String body) {
        try {
            putBody(member, path, body.getBytes(StandardCharsets.UTF_8));
        } catch (IOException exception) {
            throw new AdminException("PUT %s failed on coordinator %s: %s".formatted(path, member, exception));
        }
    }

    private void putBody(MemberAddress member, String path, byte[] body) throws IOException {
        HttpURLConnection connection = openConnection(member, path, COMMAND_TIMEOUT_MILLIS);
        connection.setRequestMethod("PUT");
        connection.setDoOutput(true);
        try (OutputStream output = connection.getOutputStream()) {
            output.write(body);
            readResponse(connection);
        } catch (IOException exception) {
            // An unread error response would keep its socket open.
            connection.disconnect();
            throw exception;
        }
    }

    private HttpURLConnection openConnection(MemberAddress member, String path, int timeoutMillis) throws IOException {
        String scheme = socketFactory == null ? "http://" : "https://";
        var connection = (HttpURLConnection) URI.create(scheme + member.host() + ":" + member.getControlPort() + path)
                .toURL()
                .openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secureConnection) {
            secureConnection.setSSLSocketFactory(socketFactory);
            // A certificate of the cluster's authority proves membership, whatever host it names.
            secureConnection.setHostnameVerifier((host, session) -> session.isValid());
        }
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout(timeoutMillis);
        connection.setReadTimeout(timeoutMillis);
        return connection;
    }

    private static byte[] readResponse(HttpURLConnection connection) throws IOException {
        try (InputStream input = connection.getInputStream()) {
            return input.readNBytes(MAX_RESPONSE_BYTES);
        }
    }
}
