package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationRelayTest {
    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @Test
    void sendsRevocationToOtherGatewayWithinHalfASecond() {
        var otherGateway = new FakeGateway(fixture.simulation, fixture.network, "other");
        otherGateway.takeMessage(OwnerMessage.Revocations.class);
        var revocation = new Revocation("ann", "deal", 5);

        gateway.call("deal", new DocumentRequest.Revoke(revocation, "dan", List.of()));
        fixture.runForMillis(500);

        assertThat(otherGateway.listMessages(OwnerMessage.Revocations.class))
                .anyMatch(message -> message.revocations().contains(revocation));
    }

    @Test
    void lateAttemptKeepsTimeOfFirstAttempt() {
        assertThat(revokeTokens(1, 5)).isEqualTo(new DocumentResponse.Committed(5));

        assertThat(revokeTokens(1, 9)).isEqualTo(new DocumentResponse.Committed(5));

        fixture.runForMillis(500);
        assertThat(gateway.listMessages(OwnerMessage.Revocations.class))
                .flatMap(OwnerMessage.Revocations::revocations)
                .containsOnly(new Revocation("ann", "deal", 5));
    }

    @Test
    void lateAttemptChangesNothingAfterOtherRequests() {
        revokeTokens(1, 5);
        revokeTokens(2, 7);
        revokeTokens(3, 6);

        assertThat(revokeTokens(1, 9)).isEqualTo(new DocumentResponse.Committed(7));
        assertThat(revokeTokens(3, 9)).isEqualTo(new DocumentResponse.Committed(7));
        assertThat(revokeTokens(4, 9)).isEqualTo(new DocumentResponse.Committed(9));
    }

    @Test
    void storesRevocationAgainAfterCoordinatorsHaveLostIt() {
        revokeTokens(1, fixture.process.getWallClockMillis());
        fixture.runForMillis(500);
        List<Revocation> expected = listStoredRevocations();

        fixture.coordinator.rollBackTable(MetadataTable.REVOCATIONS, Map.of());
        fixture.runForMillis(3_000);

        assertThat(listStoredRevocations()).hasSize(1).isEqualTo(expected);
    }

    @Test
    void restoresRevocationsThatCoordinatorsHaveLostDuringPowerLoss() {
        List<Revocation> expected = revokeUsers(fixture.process.getWallClockMillis());
        fixture.runForMillis(10_000);

        assertRestoredAfterPowerLoss(expected);
    }

    @Test
    void restoresRevocationsThatDirectlyPrecedePowerLoss() {
        assertRestoredAfterPowerLoss(revokeUsers(fixture.process.getWallClockMillis()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersOnlyAfterLocalCopyIsDurable(boolean isStopping) {
        var revocation = new Revocation("ann", "deal", fixture.process.getWallClockMillis());
        fixture.disk.setStalled(true);
        if (isStopping) {
            fixture.node.stop(() -> {});
        }
        fixture.simulation.schedule(Duration.ofMillis(300).toNanos(), () -> fixture.disk.setStalled(false));

        assertThat(gateway.call("deal", new DocumentRequest.Revoke(revocation, "", List.of())))
                .isInstanceOf(DocumentResponse.Committed.class);

        assertRestoredAfterPowerLoss(List.of(revocation));
    }

    @Test
    void fullDiskDelaysOnlyConfirmationOfRevocation() {
        var revocation = new Revocation("ann", "deal", fixture.process.getWallClockMillis());
        fixture.disk.setFull(true);

        assertThat(getErrorCode(revokeTokens(1, revocation.issuedBeforeMillis())))
                .isEqualTo(ErrorCode.INTERNAL_ERROR);
        assertThat(gateway.listMessages(OwnerMessage.Revocations.class))
                .flatMap(OwnerMessage.Revocations::revocations)
                .contains(revocation);

        fixture.disk.setFull(false);
        assertThat(revokeTokens(1, revocation.issuedBeforeMillis() + 1))
                .isEqualTo(new DocumentResponse.Committed(revocation.issuedBeforeMillis()));
        assertRestoredAfterPowerLoss(List.of(revocation));
    }

    @Test
    void restoresRevocationsThatDirectlyPrecedeCleanStop() {
        List<Revocation> expected = revokeUsers(fixture.process.getWallClockMillis());

        fixture.node.stop(() -> {});
        fixture.runForMillis(1_000);

        assertRestoredAfterPowerLoss(expected);
    }

    /** The coordinators of the second fixture have no revocation. */
    private void assertRestoredAfterPowerLoss(List<Revocation> expected) {
        fixture.disk.dropUnsyncedWrites();
        var restarted = new SequencerFixture(1, SequencerSettings.DEFAULT, fixture.disk::copyTo);
        restarted.runForMillis(1_000);

        assertThat(restarted.gateway.takeMessage(OwnerMessage.Revocations.class).revocations())
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(restarted.coordinator.getRecords(MetadataTable.REVOCATIONS).values())
                .flatMap(bucket -> bucket.value().listRevocations())
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void sendsRevocationThatReusesVersionOfLostWrite() {
        revokeTokens(1, 5);
        fixture.runForMillis(500);
        fixture.coordinator.rollBackTable(MetadataTable.REVOCATIONS, Map.of());

        revokeTokens(2, 9);
        fixture.runForMillis(3_000);

        assertThat(gateway.listMessages(OwnerMessage.Revocations.class))
                .flatMap(OwnerMessage.Revocations::revocations)
                .contains(new Revocation("ann", "deal", 9));
    }

    @Test
    void recoversAllBucketsWithinOneSecondOfRollback() {
        long nowMillis = fixture.process.getWallClockMillis();
        List<Revocation> expected = revokeUsers(nowMillis);
        fixture.coordinator.rollBackTable(MetadataTable.REVOCATIONS, Map.of());

        fixture.runForMillis(1_000);

        assertThat(listStoredRevocations()).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void sendsRevocationsWithinHalfASecondAfterRollback() {
        revokeUsers(5);
        fixture.coordinator.rollBackTable(MetadataTable.REVOCATIONS, Map.of());

        List<Revocation> expected = revokeUsers(9);

        assertThat(gateway.listMessages(OwnerMessage.Revocations.class))
                .flatMap(OwnerMessage.Revocations::revocations)
                .containsAll(expected);
    }

    private List<Revocation> revokeUsers(long issuedBeforeMillis) {
        List<Revocation> revocations = IntStream.range(0, 20)
                .mapToObj(index -> new Revocation("user-" + index, "deal", issuedBeforeMillis))
                .toList();
        revocations.forEach(revocation -> gateway.call("deal", new DocumentRequest.Revoke(revocation, "", List.of())));
        fixture.runForMillis(500);
        return revocations;
    }

    private List<Revocation> listStoredRevocations() {
        return fixture.coordinator.getRecords(MetadataTable.REVOCATIONS).values().stream()
                .flatMap(bucket -> bucket.value().listRevocations().stream())
                .toList();
    }

    private DocumentResponse revokeTokens(long requestId, long issuedBeforeMillis) {
        return gateway.call(
                "deal",
                new DocumentRequest.Revoke(
                        new Revocation("ann", "deal", issuedBeforeMillis), "dan", List.of(requestId)));
    }

    @Test
    void burstOfOneAdminLeavesQueueCapacityForOthers() {
        long lastBurstRequestId = 0;
        for (int index = 0; index < 2_000; index++) {
            lastBurstRequestId = gateway.sendRequest(
                    "deal",
                    new DocumentRequest.Revoke(new Revocation("user-" + index, "deal", 5), "mallory", List.of()));
        }

        assertThat(gateway.call("memo", new DocumentRequest.Revoke(new Revocation("ann", "memo", 5), "dan", List.of())))
                .isInstanceOf(DocumentResponse.Committed.class);
        assertThat(getErrorCode(gateway.awaitResponse(lastBurstRequestId))).isEqualTo(ErrorCode.RATE_LIMITED);
    }
}
