package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.simulation.cluster.SequencerHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RevocationCopyTest {
    private final ScheduleContext context = new ScheduleContext(1);
    private final ClusterRun run = new ClusterRun(
            context,
            Stream.generate(() -> ScheduleSettings.pickRealisticSettings(
                            context.getRandom(), new Deployment(1, false, FeatureLevel.HIGHEST), 3, 1))
                    .filter(settings -> settings.shardCount() == 3)
                    .findFirst()
                    .orElseThrow());

    @BeforeEach
    void startCluster() {
        run.start();
        run.workload.stopRequests();
        run.runFor(Duration.ofSeconds(5));
    }

    @Test
    void anotherSequencerConfirmsRevocationIfDiskOfOwnerIsFull() {
        SequencerHost owner =
                run.cluster.findSequencer(run.cluster.getRecord("deal").owner()).orElseThrow();
        owner.getDisk().setFull(true);

        assertThat(sendRevocation()).isEqualTo(new DocumentResponse.Committed(5));
    }

    @Test
    void revocationFailsIfEveryDiskIsFull() {
        run.cluster.getSequencers().forEach(host -> host.getDisk().setFull(true));

        assertThat(sendRevocation())
                .isInstanceOfSatisfying(
                        DocumentResponse.Failure.class,
                        failure -> assertThat(failure.code()).isIn(ErrorCode.INTERNAL_ERROR, ErrorCode.UNAVAILABLE));
    }

    private DocumentResponse sendRevocation() {
        List<DocumentResponse> responses = new ArrayList<>();
        run.cluster
                .getGateways()
                .get(0)
                .revokeTokens(
                        new DocumentRequest.Revoke(new Revocation("ann", "deal", 5), "", List.of()), responses::add);
        run.waitUntil("the answer", Duration.ofSeconds(11), () -> !responses.isEmpty());
        return responses.get(0);
    }
}
