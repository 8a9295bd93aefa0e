package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.OwnerMessage;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Entry 2 has inserted a secret, which the gateway has cached. Entry 3 has deleted it, and has yet to reach the gateway. */
class LaggingGatewayTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final ServerMessage.Opened earlierOpen =
            fixture.openEditor("sam").received.getLast(ServerMessage.Opened.class);
    private final Entry deletion = new Entry("bob", "client", 1, 1, DeltaCodec.encode(Delta.deleteAt(0, 6)));

    @BeforeEach
    void deleteSecret() {
        fixture.first.commitInsert(DOCUMENT, "secret");
        fixture.runMillis(3_000);
        fixture.openEditor("colleague");
        fixture.store.append(DOCUMENT, deletion);
        fixture.runMillis(100);
        fixture.first.requests.clear();
    }

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "0, false", "0, true", "9, false", "9, true"})
    void openWaitsForTheEntriesThatItsTokenHides(long historyFrom, boolean resumes) {
        String token = createToken(historyFrom, 0);
        FakeConnection connection = resumes
                ? fixture.startOpen(token, earlierOpen.generation(), 1, earlierOpen.resumeToken(), false)
                : fixture.startOpen(token);
        fixture.runMillis(600);
        assertThat(connection.sentArrays).isEmpty();

        publishDeletion();

        assertThat(connection.received.getSeq()).isEqualTo(3);
        assertThat(readSentText(connection)).doesNotContain("secret");
    }

    @Test
    void firstOpenGetsNothingThatWasDeletedInTheSecondOfItsToken() {
        FakeConnection connection = fixture.startOpen(createToken(0, 900));
        fixture.runMillis(600);
        publishDeletion();

        assertThat(readSentText(connection)).contains("hello").doesNotContain("secret");
    }

    @Test
    void newTokensShareTheRequestsForTheHead() {
        publishDeletion();
        String token = createToken(0, 0);
        List<FakeConnection> connections = IntStream.range(0, 500)
                .mapToObj(index -> fixture.startOpen(token))
                .toList();
        fixture.runMillis(1_500);
        long requestCount = countHeadRequests();

        assertThat(connections).allMatch(connection -> connection.received.getSeq() == 3);
        assertThat(requestCount).isBetween(1L, 50L);
    }

    @Test
    void tokensThatHideNothingNewNeedNoRequest() {
        List<FakeConnection> connections = List.of(
                fixture.open(createToken(2, 0)),
                fixture.open(createToken(0, 60_000)),
                fixture.open(fixture.createToken("sam", DOCUMENT, Role.VIEWER, true, Duration.ofHours(1))));

        assertThat(connections).allMatch(connection -> connection.received.getSeq() == 2);
        assertThat(countHeadRequests()).isZero();
    }

    private long countHeadRequests() {
        return fixture.first.requests.stream()
                .filter(DocumentRequest.ReadEntries.HEAD::equals)
                .count();
    }

    private void publishDeletion() {
        fixture.first.publish(DOCUMENT, id -> new OwnerMessage.Entries(id, 3, List.of(deletion.toBytes()), 0));
        fixture.runMillis(100);
    }

    private String createToken(long historyFrom, long ageMillis) {
        long issuedAtMillis = fixture.gatewayProcess.getWallClockMillis() - ageMillis;
        return fixture.createToken(new Grant(
                "sam", "Sam", DOCUMENT, Role.VIEWER, false, Long.MAX_VALUE, issuedAtMillis, 0, "", historyFrom));
    }

    private static String readSentText(FakeConnection connection) {
        return connection.sentArrays.stream()
                .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
                .collect(Collectors.joining());
    }
}
