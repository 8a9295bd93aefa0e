package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.coordination.zookeeper.MemberReport.State;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorRestartTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void keepsRecordsAcrossColdStart(int memberCount) {
        try (var ensemble = new TestEnsemble(directory, memberCount, null).createQuorum()) {
            ensemble.writeNode("saved");
            ensemble.stopMembers(IntStream.range(0, memberCount).toArray());

            ensemble.startAllMembers();

            assertEveryMemberServes(ensemble, "saved");
        }
    }

    /** Members 0 and 1 are a majority of three, and members 2 to 4 would be one of five. */
    @Test
    void membersWithLongerListDoNotJoinQuorum() {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            ensemble.stopMembers(2);
            ensemble.writeNode("saved");
            ensemble.addMember();
            ensemble.addMember();

            ensemble.startMembers(2, 3, 4);

            for (int index : new int[] {2, 3, 4}) {
                TestEnsemble.waitUntil(
                        () -> ensemble.fetchReport(index).state() != State.WAITING
                                || ensemble.fetchReport(index).detail().contains("memberCount=3"),
                        "the member has contacted its peers");
                assertThat(ensemble.fetchReport(index).state()).isEqualTo(State.WAITING);
            }
        }
    }

    /** ZooKeeper on its own loses the write here: members 1 and 2 form a quorum in which neither has it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsWriteWhoseOtherCopyReturnsEmptyOrOld(boolean restoreOldDisk) throws IOException {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            Path oldDisk = directory.resolve("old");
            copyDirectory(ensemble.getDataDirectory(1), oldDisk);
            ensemble.stopMembers(2);
            ensemble.writeNode("saved");
            ensemble.stopMembers(0, 1);
            discardDisk(ensemble, 1);
            if (restoreOldDisk) {
                Files.move(oldDisk, ensemble.getDataDirectory(1));
            }

            ensemble.startMembers(1, 2);

            assertThat(ensemble.openStore().readTable(MetadataTable.NODES)).isEmpty();
            for (int index : new int[] {1, 2}) {
                assertThat(ensemble.fetchReport(index).state()).isEqualTo(State.WAITING);
                assertThat(ensemble.fetchReport(index).detail())
                        .contains(ensemble.getEnsemble().members().get(0).toString());
            }
            ensemble.startMembers(0);
            assertEveryMemberServes(ensemble, "saved");
        }
    }

    /** No running peer can vouch for a disk, because it may have been cut off during the writes that the disk has lost. */
    @Test
    void restartWhileAnotherMemberIsDownWaitsUntilThatOneAnswersEvenEmpty() throws IOException {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            ensemble.stopMembers(0);
            ensemble.writeNode("saved");
            ensemble.stopMembers(1);
            TestEnsemble.waitUntil(() -> !ensemble.fetchReport(2).state().isServing(), "the quorum is lost");

            ensemble.startMembers(1);

            TestEnsemble.waitUntil(
                    () -> !ensemble.fetchReport(1).detail().equals("starting"), "the member has decided");
            assertThat(ensemble.fetchReport(1).state()).isEqualTo(State.WAITING);
            discardDisk(ensemble, 0);
            ensemble.startMembers(0);
            assertEveryMemberServes(ensemble, "saved");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatWasRolledBackWaitsForTheOneThatIsDown(boolean peerRestarted) throws IOException {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            ensemble.stopMembers(1);
            Path oldDisk = directory.resolve("old");
            copyDirectory(ensemble.getDataDirectory(1), oldDisk);
            ensemble.startMembers(1);
            ensemble.waitUntilReady();
            if (peerRestarted) {
                ensemble.stopMembers(2);
            }
            ensemble.writeNode("saved");
            ensemble.stopMembers(0, 1);
            discardDisk(ensemble, 1);
            Files.move(oldDisk, ensemble.getDataDirectory(1));
            if (peerRestarted) {
                ensemble.startMembers(2);
            }
            TestEnsemble.waitUntil(() -> !ensemble.fetchReport(2).state().isServing(), "the quorum is lost");

            ensemble.startMembers(1);
            assertThat(ensemble.openStore().readTable(MetadataTable.NODES)).isEmpty();
            assertThat(ensemble.fetchReport(1).state()).isEqualTo(State.WAITING);
            ensemble.startMembers(0);
            assertEveryMemberServes(ensemble, "saved");
        }
    }

    @Test
    void restoresQuorumAroundTheOnlyMemberThatKeptRunning() {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            ensemble.writeNode("saved");
            ensemble.stopMembers(0, 1);

            ensemble.startMembers(0, 1);

            ensemble.writeNode("later");
            assertEveryMemberServes(ensemble, "later", "saved");
        }
    }

    @Test
    void replacesLostMemberAtNewAddress() throws IOException {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            ensemble.stopMembers(1);
            ensemble.writeNode("saved");
            discardDisk(ensemble, 1);
            ensemble.assignNewAddress(1);

            ensemble.startMembers(1);
            for (int index : new int[] {0, 2}) {
                ensemble.waitUntilReady();
                ensemble.stopMembers(index);
                ensemble.startMembers(index);
            }

            assertEveryMemberServes(ensemble, "saved");
        }
    }

    /** The replacement has the highest server ID, so it wins a tie. */
    @Test
    void memberWithOldListFollowsReplacementAtNewAddress() throws IOException {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            ensemble.stopMembers(2);
            ensemble.writeNode("saved");
            discardDisk(ensemble, 2);
            ensemble.assignNewAddress(2);
            ensemble.startMembers(2);
            ensemble.waitUntilReady();
            int leaderIndex = ensemble.findLeader();

            ensemble.stopMembers(leaderIndex);
            ensemble.startMembers(leaderIndex);

            assertEveryMemberServes(ensemble, "saved");
        }
    }

    @Test
    void recoversFromOneSurvivorOnlyWhenForced() throws IOException {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum();
                var admin = new EnsembleAdmin(ensemble.getEnsemble())) {
            ensemble.stopMembers(0);
            ensemble.writeNode("saved");
            ensemble.stopMembers(1, 2);
            discardDisk(ensemble, 0);
            List<String> lostMembers = ensemble.getEnsemble().members().subList(0, 2).stream()
                    .map(MemberAddress::toString)
                    .toList();
            ensemble.startMembers(2);
            assertThatThrownBy(() -> admin.planRecovery(lostMembers)).hasMessageContaining("start replacements");
            ensemble.startMembers(0);
            assertThatThrownBy(() -> admin.planRecovery(lostMembers.subList(0, 1)))
                    .hasMessageContaining(lostMembers.get(1));
            admin.initializeMembers(new Deadline(TestEnsemble.TIMEOUT));
            assertThat(ensemble.fetchReport(0).hasEmptyDisk()).isTrue();

            admin.forceRecovery(admin.planRecovery(lostMembers), TestEnsemble.TIMEOUT);

            ensemble.startMembers(1);
            assertEveryMemberServes(ensemble, "saved");
            assertThatThrownBy(() -> admin.planRecovery(lostMembers)).hasMessageContaining("no recovery is needed");
        }
    }

    @Test
    void recoveryFromRunningMinorityGivesEveryMemberShardRecordsWithNewGeneration() throws IOException {
        try (var ensemble = new TestEnsemble(directory, 5, null).createQuorum();
                var admin = new EnsembleAdmin(ensemble.getEnsemble())) {
            var record = new ShardRecord(0, 7, "a", List.of("a", "b", "c"), List.of(), 0);
            try (var clusterAdmin = new ClusterAdmin(ensemble.getEnsemble())) {
                clusterAdmin.putRecord(MetadataTable.SHARDS, "0", record);
            }
            ensemble.stopMembers(4);
            ensemble.writeNode("saved");
            assertThat(ensemble.readNodeIds(3)).containsExactly("saved");
            ensemble.stopMembers(0, 1, 2);
            discardDisk(ensemble, 0);
            ensemble.startMembers(0, 4);
            TestEnsemble.waitUntil(() -> !ensemble.fetchReport(3).state().isServing(), "the quorum is lost");
            List<MemberAddress> members = ensemble.getEnsemble().members();
            List<String> lostMembers =
                    members.subList(0, 3).stream().map(MemberAddress::toString).toList();

            admin.forceRecovery(admin.planRecovery(lostMembers), TestEnsemble.TIMEOUT);

            ensemble.startMembers(1, 2);
            assertEveryMemberServes(ensemble, "saved");
            for (MemberAddress member : members) {
                try (var clusterAdmin = new ClusterAdmin(new Ensemble(List.of(member), null))) {
                    assertThat(clusterAdmin.readTable(MetadataTable.SHARDS).values())
                            .singleElement()
                            .satisfies(stored -> {
                                assertThat(stored.version()).isGreaterThan(1_000_000);
                                assertThat(stored.value().recoveryEpoch()).isGreaterThan(1_000_000);
                                assertThat(stored.value().permitsForcedTakeover())
                                        .isFalse();
                                assertThat(stored.value().awaitsRecovery()).isTrue();
                                assertThat(stored.value().replicas()).isEqualTo(record.replicas());
                            });
                }
            }
        }
    }

    @Test
    void restoresPreviousDatabaseAfterUnfinishedCopy() throws IOException {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum()) {
            ensemble.writeNode("saved");
            ensemble.stopMembers(0);
            try (var disk = new MemberDisk(ensemble.getDataDirectory(0))) {
                disk.moveDatabaseAside();
                Files.createDirectories(disk.getDatabaseDirectory());
            }

            ensemble.startMembers(0);

            assertEveryMemberServes(ensemble, "saved");
        }
    }

    @Test
    void replacesCorruptDatabaseFromPeers() throws IOException {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            ensemble.stopMembers(0);
            ensemble.writeNode("saved");
            ensemble.stopMembers(1, 2);
            try (Stream<Path> paths = Files.walk(ensemble.getDataDirectory(2))) {
                for (Path snapshot : paths.filter(path -> path.toString().contains("snapshot."))
                        .toList()) {
                    Files.writeString(snapshot, "not a snapshot");
                }
            }

            ensemble.startAllMembers();

            assertEveryMemberServes(ensemble, "saved");
        }
    }

    private static void assertEveryMemberServes(TestEnsemble ensemble, String... expectedNodeIds) {
        ensemble.waitUntilReady();
        for (int index = 0; index < ensemble.getEnsemble().members().size(); index++) {
            assertThat(ensemble.readNodeIds(index)).containsExactly(expectedNodeIds);
        }
    }

    private void discardDisk(TestEnsemble ensemble, int index) throws IOException {
        Files.move(ensemble.getDataDirectory(index), directory.resolve("discarded-" + index));
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
