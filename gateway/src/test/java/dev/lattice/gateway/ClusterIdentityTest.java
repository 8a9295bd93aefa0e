package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.routing.ShardRouter;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.NodeAddress;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import dev.lattice.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusterIdentityTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final SimulatedProcess startingProcess = new SimulatedProcess(fixture.simulation, "starting");
    private final Network startingNetwork = fixture.network.attachProcess(startingProcess);

    @Test
    void doesNotServeClusterOfOneSeedOnceTheOtherSeedsAnswer() {
        startSequencer("foreign", 2);
        fixture.network.partitionHosts("starting", "s1");
        fixture.network.partitionHosts("starting", "s2");
        ShardRouter router = startRouter("foreign", "s1", "s2");
        fixture.runMillis(30_000);
        assertThat(router.isReady()).isFalse();

        fixture.network.healPartitions();
        fixture.runMillis(10_000);

        assertThat(router.isReady()).isTrue();
        assertThat(startingNetwork.getClusterIdentity().getClusterId()).isEqualTo(1);
    }

    @Test
    void staysWithItsClusterWhileNoShardIsReachable() {
        FakeSequencer foreign = startSequencer("foreign", 2);
        announceForeignAddress();
        fixture.firstProcess.pause();
        fixture.runMillis(7_000);
        fixture.core.getRequests().send(GatewayFixture.DOCUMENT, new DocumentRequest.ReadPlacement(), response -> {});
        fixture.runMillis(1_000);

        assertThat(foreign.requests).isEmpty();
        assertThat(fixture.core.isReady()).isFalse();

        fixture.firstProcess.resume();
        fixture.runMillis(4_000);
        assertThat(fixture.first.requests).containsExactly(new DocumentRequest.ReadPlacement());
        assertThat(fixture.core.isReady()).isTrue();
    }

    @Test
    void ignoresRevocationsThatPrecedeShardMapOfAnotherCluster() {
        var editor = fixture.openEditor("alice");
        var revocation = new Revocation("alice", Revocation.ALL_DOCUMENTS, 1L << 50);
        List<Link> foreignLinks = new ArrayList<>();
        fixture.network
                .attachProcess(new SimulatedProcess(fixture.simulation, "foreign"))
                .listen(Network.Service.LIVE, acceptedLink -> new LinkListener() {
                    @Override
                    public void onOpen(Link link) {
                        foreignLinks.add(link);
                        link.send(new OwnerMessage.Revocations(List.of(revocation)));
                        link.send(new OwnerMessage.ShardMap(
                                "foreign", 2, 1, List.of(), List.of(), FeatureLevel.HIGHEST, ""));
                    }

                    @Override
                    public void onFrame(Link link, ByteReader frame) {}

                    @Override
                    public void onClose(Link link) {}
                });
        announceForeignAddress();
        fixture.runMillis(1_000);

        assertThat(foreignLinks).isNotEmpty();
        assertThat(editor.closed).isFalse();
    }

    @Test
    void startsInClusterOfMostSeedsAlthoughAnotherAnswersFirst() {
        startSequencer("foreign", 2);
        fixture.firstProcess.pause();
        ShardRouter router = startRouter("foreign", "s1", "s2");
        fixture.runMillis(500);
        assertThat(router.isReady()).isFalse();

        fixture.firstProcess.resume();
        fixture.runMillis(500);
        assertThat(router.isReady()).isTrue();
        assertThat(startingNetwork.getClusterIdentity().getClusterId()).isEqualTo(1);
    }

    @Test
    void servesNoClusterIfSeedsAreEvenlyDivided() {
        startSequencer("foreign", 2);
        ShardRouter router = startRouter("foreign", "s1");
        fixture.runMillis(30_000);

        assertThat(router.isReady()).isFalse();
    }

    @Test
    void startsWithHalfOfItsSeedsUnlessOnlyOneAnswers() {
        ShardRouter router = startRouter("s1", "s2", "planned-1", "planned-2");
        var process = new SimulatedProcess(fixture.simulation, "other");
        var otherRouter = new ShardRouter(
                process,
                fixture.network.attachProcess(process),
                new GatewayIdentity("other"),
                List.of("s1", "planned-1"));
        otherRouter.start();
        fixture.runMillis(10_000);

        assertThat(router.isReady()).isTrue();
        assertThat(otherRouter.isReady()).isFalse();
    }

    @Test
    void servesNoClusterIfHalfOfItsSeedsAnswerFirstForAnother() {
        startSequencer("foreign-1", 2);
        startSequencer("foreign-2", 2);
        fixture.firstProcess.pause();
        ShardRouter router = startRouter("foreign-1", "foreign-2", "s1", "down");
        fixture.runMillis(500);
        fixture.firstProcess.resume();
        fixture.runMillis(30_000);

        assertThat(router.isReady()).isFalse();
    }

    @Test
    void startsAlthoughMostSeedsAreSilentOrDown() {
        var silentProcess = new SimulatedProcess(fixture.simulation, "silent");
        new FakeSequencer(
                        silentProcess, fixture.network.attachProcess(silentProcess), "silent", List.of(), fixture.store)
                .announceOwner(1, "s1");
        silentProcess.pause();
        var process = new SimulatedProcess(fixture.simulation, "live");
        var nodes = List.of(new NodeAddress("silent", "silent"), new NodeAddress("down", "down"));
        new FakeSequencer(process, fixture.network.attachProcess(process), "live", nodes, fixture.store)
                .announceOwner(1, "live");

        ShardRouter router = startRouter("silent", "down", "live");
        fixture.runMillis(3_500);

        assertThat(router.isReady()).isTrue();
    }

    /** Two sequencers of the gateway's cluster are down, and another cluster runs at their addresses. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void servesNoClusterIfMostSeedsAnswerAtAddressesThatAnotherClusterAnnounces(int answerDelayMillis) {
        startSequencer("foreign-1", 2);
        startSequencer("foreign-2", 2);
        var process = new SimulatedProcess(fixture.simulation, "own");
        var nodes = List.of(new NodeAddress("down-1", "foreign-1"), new NodeAddress("down-2", "foreign-2"));
        new FakeSequencer(process, fixture.network.attachProcess(process), "own", nodes, fixture.store)
                .announceOwner(1, "own");
        process.pause();
        ShardRouter router = startRouter("foreign-1", "foreign-2", "own");
        fixture.runMillis(answerDelayMillis);
        process.resume();
        fixture.runMillis(30_000);

        assertThat(router.isReady()).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "A gateway cannot tell this from one wrong seed, with the clusters exchanged",
            withExceptions = AssertionError.class)
    void doesNotJoinClusterOfMostSeedsAfterItsOwnSequencersHaveMoved() {
        startSequencer("foreign-1", 2);
        startSequencer("foreign-2", 2);
        startRouter("foreign-1", "foreign-2", "s1");
        fixture.runMillis(30_000);

        assertThat(startingNetwork.getClusterIdentity().getClusterId()).isNotEqualTo(2);
    }

    /** The gateway's cluster still announces the address, as it does that of a removed node. */
    private void announceForeignAddress() {
        fixture.second.broadcast(new OwnerMessage.ShardMap(
                "s2", 1, 1, List.of(new NodeAddress("removed", "foreign")), List.of(), FeatureLevel.HIGHEST, "other"));
    }

    private FakeSequencer startSequencer(String host, long clusterId) {
        var process = new SimulatedProcess(fixture.simulation, host);
        var sequencer =
                new FakeSequencer(process, fixture.network.attachProcess(process), host, List.of(), fixture.store);
        sequencer.setClusterId(clusterId);
        sequencer.announceOwner(1, host);
        return sequencer;
    }

    private ShardRouter startRouter(String... seedAddresses) {
        var router = new ShardRouter(
                startingProcess, startingNetwork, new GatewayIdentity("starting"), List.of(seedAddresses));
        router.start();
        return router;
    }
}
