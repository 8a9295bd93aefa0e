package dev.lattice.cli.admin;

import dev.lattice.archive.cluster.RequestFailedException;
import dev.lattice.archive.cluster.SequencerConnection;
import dev.lattice.coordination.zookeeper.AdminException;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.DocumentActivity;
import dev.lattice.protocol.link.SlowEdit;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import dev.lattice.sequencer.admin.AdminRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "document",
        description = "Shows a document's owner, its clients, and its recent slow edits with where their time went.")
final class DocumentCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Parameters(paramLabel = "ID", description = "The document.")
    private String documentId;

    @Option(
            names = "--since",
            defaultValue = "1h",
            paramLabel = "DURATION",
            description = "How far back to list slow edits.")
    private Duration maxAge;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!Limits.isValidDocumentId(documentId)) {
            throw new IllegalArgumentException("documentId='" + documentId + "' is not a valid document ID");
        }
        Ensemble ensemble = cluster.loadEnsemble();
        try (var admin = new ClusterAdmin(ensemble);
                var loop = new NettyEventLoop("inspection")) {
            ClusterConfig config = admin.readConfig();
            int shard = ClusterConfig.getShard(documentId, config.shardCount());
            ShardRecord record = Objects.requireNonNull(
                            admin.readTable(MetadataTable.SHARDS).get(Integer.toString(shard)))
                    .value();
            System.out.println("Owner: " + (record.owner().isEmpty() ? "none" : record.owner()));
            System.out.println("Shard: " + shard + ", epoch " + record.epoch());
            System.out.println("Replicas: " + String.join(", ", record.replicas()));
            var network = new NettyNetwork(loop, ensemble.credentials());
            network.getClusterIdentity().tryBind(config.clusterId());
            Map<String, Versioned<NodeRecord>> nodes = admin.readTable(MetadataTable.NODES);
            Function<String, SequencerConnection> connectToNode = nodeId -> new SequencerConnection(
                    loop, network, Objects.requireNonNull(nodes.get(nodeId)).value());
            ByteReader result = inspectDocument(record, connectToNode);
            printActivity(result.readList(list -> DocumentActivity.readFrom(list.readDelimited())));
            List<String> silentGateways = result.readList(ByteReader::readString);
            if (!silentGateways.isEmpty()) {
                System.out.println("\nIncomplete: no answer from " + String.join(", ", silentGateways));
            }
            System.out.println("\nDocument: " + readStatus(record.owner(), connectToNode));
        }
        return 0;
    }

    private String readStatus(String ownerId, Function<String, SequencerConnection> connectToNode)
            throws InterruptedException {
        if (ownerId.isEmpty()) {
            return "unknown, because its shard has no owner";
        }
        try (var owner = connectToNode.apply(ownerId)) {
            return "exists, at seq="
                    + owner.sendRequest(new AdminRequest.ReadSeq(documentId)).readVarint();
        } catch (RequestFailedException failure) {
            return switch (failure.getCode()) {
                case DOCUMENT_NOT_FOUND -> "does not exist";
                case DOCUMENT_DELETED -> "deleted";
                default -> "unknown. " + failure.getMessage();
            };
        } catch (IllegalStateException failure) {
            return "unknown. " + failure.getMessage();
        }
    }

    /** Any sequencer can ask the gateways, and the owner may be the cause of the inquiry. */
    private ByteReader inspectDocument(ShardRecord shard, Function<String, SequencerConnection> connectToNode)
            throws InterruptedException {
        List<String> nodeIds = shard.replicas().stream()
                .sorted(Comparator.comparing(nodeId -> nodeId.equals(shard.owner())))
                .toList();
        for (String nodeId : nodeIds) {
            try (var connection = connectToNode.apply(nodeId)) {
                return connection.sendRequest(new AdminRequest.InspectDocument(documentId, maxAge.toMillis()));
            } catch (IllegalStateException failure) {
                System.err.println(failure.getMessage());
            }
        }
        throw new AdminException("No replica answers.");
    }

    private static void printActivity(List<DocumentActivity> answers) {
        int clientCount =
                answers.stream().mapToInt(DocumentActivity::clientCount).sum();
        List<Row<DocumentActivity.Client>> clients =
                listRows(answers, DocumentActivity::clients, Comparator.comparing(DocumentActivity.Client::user));
        System.out.println("\nClients: " + clientCount
                + (clients.size() < clientCount ? ", of which " + clients.size() + " follow" : ""));
        Tables.printTable(
                List.of("GATEWAY", "ROLE", "CLIENT ID", "USER"),
                clients,
                row -> List.of(
                        row.gatewayId(),
                        row.item().role(),
                        row.item().clientId(),
                        row.item().user()));

        List<Row<SlowEdit>> edits =
                listRows(answers, DocumentActivity::slowEdits, Comparator.comparingLong(SlowEdit::timeMillis));
        System.out.println("\nSlow edits: " + (edits.isEmpty() ? "none" : "a sample of " + edits.size() + ", in ms"));
        Tables.printTable(
                List.of("TIME", "TOTAL", "CLIENT WAIT", "CLIENT LINK", "GATEWAY", "OWNER", "REPLICAS", "VIA", "USER"),
                edits,
                row -> listCells(row.item(), row.gatewayId()));
    }

    private static List<?> listCells(SlowEdit edit, String gatewayId) {
        return List.of(
                Instant.ofEpochMilli(edit.timeMillis()).truncatedTo(ChronoUnit.SECONDS),
                edit.getTotalMillis(),
                edit.isReported() ? edit.clientWaitMillis() : "-",
                edit.isReported() ? edit.clientLinkMillis() : "-",
                edit.gatewayMillis(),
                edit.ownerMillis(),
                edit.replicasMillis(),
                gatewayId,
                edit.user());
    }

    private static <T> List<Row<T>> listRows(
            List<DocumentActivity> answers, Function<DocumentActivity, List<T>> getItems, Comparator<T> order) {
        return answers.stream()
                .flatMap(answer -> getItems.apply(answer).stream().map(item -> new Row<>(answer.gatewayId(), item)))
                .sorted(Comparator.comparing(Row::item, order))
                .toList();
    }

    private record Row<T>(String gatewayId, T item) {}
}
