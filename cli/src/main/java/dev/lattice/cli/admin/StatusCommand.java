package dev.lattice.cli.admin;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.zookeeper.AdminException;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.coordination.zookeeper.EnsembleAdmin;
import dev.lattice.coordination.zookeeper.MemberAddress;
import dev.lattice.coordination.zookeeper.MemberReport;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.RestoreRecord;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description =
                "Shows the cluster's health, feature level, nodes and hot documents. Exits with 1 unless it is healthy.")
final class StatusCommand implements Callable<Integer> {
    private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(60);

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--json", description = "Prints JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        Ensemble ensemble = cluster.loadEnsemble();
        if (ensemble.credentials() != null) {
            Instant expiry = ensemble.credentials().readExpiry();
            if (Instant.now().plus(EXPIRY_WARNING_PERIOD).isAfter(expiry)) {
                // Not a problem of the status, because their replacement needs rolling restarts of a healthy cluster.
                System.err.println("Warning: the cluster's credentials are valid only until " + expiry);
            }
        }
        ClusterStatus status = fetchStatus(ensemble);
        if (json) {
            System.out.println(
                    new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(status));
        } else {
            printStatus(status);
        }
        return status.healthy() ? 0 : 1;
    }

    private static ClusterStatus fetchStatus(Ensemble ensemble) {
        Map<MemberAddress, MemberReport> reports;
        try (var admin = new EnsembleAdmin(ensemble)) {
            reports = admin.fetchReports();
        }
        String readFailure = "No coordinator quorum can be reached, so the state of the sequencers is unknown";
        if (reports.values().stream().anyMatch(report -> report.state().isServing())) {
            try (var admin = new ClusterAdmin(ensemble)) {
                var restore = admin.readTable(MetadataTable.RESTORES).get(RestoreRecord.KEY);
                boolean isRestoreIncomplete = restore != null && restore.value().incomplete();
                return ClusterStatus.summarize(
                                ensemble.members(),
                                reports,
                                admin.observeCluster(),
                                admin.readConfig().featureLevel(),
                                isRestoreIncomplete
                                        ? "The cluster's restore is incomplete, so documents may be missing; repeat it unless it is running"
                                        : null)
                        .withArchives(
                                admin.readTable(MetadataTable.ARCHIVES).values().stream()
                                        .map(Versioned::value)
                                        .toList(),
                                System.currentTimeMillis());
            } catch (AdminException exception) {
                readFailure = exception.getMessage();
            }
        }
        return ClusterStatus.summarize(
                ensemble.members(), reports, new ClusterView(new TreeMap<>(), List.of()), 0, readFailure);
    }

    private static void printStatus(ClusterStatus status) {
        System.out.println(status.healthy() ? "HEALTHY" : "NOT HEALTHY");
        status.problems().forEach(problem -> System.out.println("  - " + problem));
        status.gatewayClockSkewsMillis()
                .forEach((gatewayId, skewMillis) -> System.out.printf(
                        Locale.ROOT,
                        "Warning: the clock of gateway %s is %.1f s %s the sequencers'%n",
                        gatewayId,
                        Math.abs(skewMillis) / 1000.0,
                        skewMillis > 0 ? "ahead of" : "behind"));
        if (status.shardCount() > 0) {
            System.out.printf(
                    Locale.ROOT,
                    "%nShards: %d total, %d unserved, %d under-replicated, %d moving%n",
                    status.shardCount(),
                    status.unservedShards().size(),
                    status.underReplicatedShards().size(),
                    status.movingShards().size());
        }
        if (status.featureLevel() > 0) {
            System.out.println("Feature level: " + status.featureLevel());
            if (status.archives().isEmpty()) {
                System.out.println("Archive: none. Run 'lattice archiver'");
            }
            status.archives()
                    .forEach(archive -> System.out.printf(
                            Locale.ROOT,
                            "Archive: %.1f s behind, in %s%s%n",
                            archive.lagSeconds(),
                            archive.destination(),
                            archive.problem().isEmpty() ? "" : ". " + archive.problem()));
        }
        Tables.printTable(
                List.of("COORDINATOR", "STATE"), status.coordinators(), row -> List.of(row.address(), row.state()));
        Tables.printTable(
                List.of("SEQUENCER", "ADDRESS", "ZONE", "CELL", "STATE", "SERVES", "REPLICAS", "EDITS/S", "SCRUB AGE"),
                status.sequencers(),
                row -> List.of(
                        row.id(),
                        row.address(),
                        row.zone(),
                        row.cell().isEmpty() ? "-" : row.cell(),
                        row.state(),
                        row.servedShards(),
                        row.replicas(),
                        row.editsPerSecond(),
                        row.scrubAgeSeconds() / 60 + " min"));
        Tables.printTable(
                List.of("ROLE", "NODE", "RELEASE", "MAX LEVEL"),
                status.releases(),
                row -> List.of(row.role(), row.id(), row.release(), row.maxFeatureLevel()));
        Tables.printTable(
                List.of("HOT DOCUMENT", "OWNER", "EDITS/S"),
                status.hotDocuments(),
                row -> List.of(row.id(), row.owner(), row.editsPerSecond()));
    }
}
