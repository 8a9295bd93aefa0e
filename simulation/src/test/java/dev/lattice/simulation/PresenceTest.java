package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.DocumentClient;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.FullCopy;
import dev.lattice.client.TokenProvider;
import dev.lattice.protocol.Participant;
import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.cluster.SimulatedWebSockets;
import dev.lattice.simulation.fault.Fault;
import dev.lattice.simulation.workload.Workload;
import dev.lattice.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Idle participants report one selection each, while the workload's editors change the text around it. */
class PresenceTest {
    private static final String DOCUMENT_ID = Workload.getDocumentId(0);

    private final List<Reader> readers = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void listSurvivesMovesAndLossOfGatewayAndOwnerWithoutFlickerOrGhosts(long seed) {
        ClusterRun run = startRun(seed);
        List<GatewayHost> gateways = run.cluster.getGateways();
        for (int index = 0; index < 6; index++) {
            readers.add(new Reader(run, "reader-" + index, gateways));
        }
        var ghost = new Reader(run, "ghost", gateways.subList(0, 1));
        run.runFor(Duration.ofSeconds(3));
        for (int count = 0; count < 5; count++) {
            readers.get(count).client.reconnect();
            run.runFor(Duration.ofMillis(700));
        }

        ghost.process.pause();
        gateways.get(0).pause();
        String ownerId = run.cluster.getRecord(DOCUMENT_ID).owner();
        run.faults.injectFault(
                Fault.SEQUENCER_PAUSE, run.cluster.findSequencer(ownerId).orElseThrow(), Duration.ofSeconds(30));
        run.runFor(Duration.ofSeconds(14));

        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.departedUsers).containsExactly("ghost"));
        checkNewcomer(run, gateways.subList(1, 3));
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 4})
    void ownerForgetsClosedClientAndDeadGatewayButKeepsClientsThatResume(long seed) {
        ClusterRun run = startRun(seed);
        List<GatewayHost> gateways = run.cluster.getGateways();
        for (int index = 0; index < 6; index++) {
            readers.add(new Reader(run, "reader-" + index, gateways));
        }
        var leaver = new Reader(run, "leaver", gateways);
        new Reader(run, "ghost", gateways.subList(0, 1));
        run.runFor(Duration.ofSeconds(12));

        leaver.client.close();
        run.runFor(Duration.ofSeconds(2));
        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.departedUsers).containsExactly("leaver"));
        gateways.get(0).kill();
        run.runFor(Duration.ofSeconds(11));

        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.departedUsers).containsExactly("leaver", "ghost"));
        checkNewcomer(run, gateways.subList(1, 3));
    }

    private static ClusterRun startRun(long seed) {
        var context = new ScheduleContext(seed);
        var run = new ClusterRun(
                context, ScheduleSettings.pickRealisticSettings(context.getRandom(), Deployment.DEFAULT, 3, 3));
        run.start();
        return run;
    }

    /** A newcomer has none of the earlier entries, but must see each selection where the others have followed it. */
    private void checkNewcomer(ClusterRun run, List<GatewayHost> gateways) {
        run.workload.stopTyping();
        run.runFor(Duration.ofSeconds(2));
        var newcomer = new Reader(run, "newcomer", gateways);
        run.runFor(Duration.ofMillis(500));

        List<Participant> listed = newcomer.client.getPresence().getParticipants();
        assertThat(listed)
                .map(Participant::user)
                .filteredOn(user -> !user.startsWith("editor-"))
                .containsExactlyInAnyOrderElementsOf(
                        readers.stream().map(reader -> reader.user).toList());
        for (Reader reader : readers) {
            assertThat(reader.client.getPresence().getParticipants())
                    .hasSameSizeAs(listed)
                    .containsAll(listed.stream()
                            .filter(participant -> !participant.user().equals(reader.user))
                            .toList());
        }
    }

    private static final class Reader implements DocumentListener {
        final String user;
        final SimulatedProcess process;
        final DocumentClient client;
        final List<String> departedUsers = new ArrayList<>();
        private Set<String> presentUsers = Set.of();

        @SuppressWarnings("NullAway") // The client only stores its listener.
        Reader(ClusterRun run, String user, List<GatewayHost> gateways) {
            this.user = user;
            process = new SimulatedProcess(run.context.getSimulation(), user);
            var environment = new ClientEnvironment(
                    process,
                    new SimulatedWebSockets(run.cluster.getNetwork(), process),
                    ClientSettings.forGateways(
                                    gateways.stream().map(GatewayHost::getUrl).toList())
                            .withPresenceTracking());
            client = new DocumentClient(
                    environment, DOCUMENT_ID, TokenProvider.fromConstant(user), new FullCopy(), this);
            client.open();
            run.waitUntil("the open of " + user, Duration.ofSeconds(5), () -> client.getSeq() > 0);
            client.getPresence().setSelection(process.getRandom().nextInt(client.getLength()), client.getLength() - 1);
        }

        @Override
        public void onPresenceChange() {
            Set<String> users = new HashSet<>();
            client.getPresence().getParticipants().forEach(participant -> users.add(participant.user()));
            presentUsers.stream()
                    .filter(earlierUser -> !users.contains(earlierUser))
                    .forEach(departedUsers::add);
            presentUsers = users;
        }
    }
}
