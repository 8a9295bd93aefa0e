package dev.lattice.cli.admin;

import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.Revocation;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "revoke",
        description = "Refuses every token that a user has been issued so far, also on open connections.")
final class RevokeCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Parameters(index = "0", paramLabel = "USER", description = "The tokens' sub claim.")
    private String user;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "DOCUMENT",
            defaultValue = Revocation.ALL_DOCUMENTS,
            description = "The document for which the tokens are refused.")
    private String documentId;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!Limits.isValidName(user, Limits.MAX_USER_LENGTH)) {
            throw new IllegalArgumentException(
                    "USER must be 1 to " + Limits.MAX_USER_LENGTH + " characters without control characters");
        }
        if (!documentId.equals(Revocation.ALL_DOCUMENTS) && !Limits.isValidDocumentId(documentId)) {
            throw new IllegalArgumentException("DOCUMENT=" + documentId + " is not a valid document ID");
        }
        Ensemble ensemble = cluster.loadEnsemble();
        Revocation revocation;
        try (var admin = new ClusterAdmin(ensemble);
                var sequencers = new RevocationLinks(ensemble, admin)) {
            revocation = new Revocation(user, documentId, sequencers.readClusterTimeMillis());
            admin.storeRevocation(revocation);
            if (hasUpgradedSequencer(admin)) {
                sequencers.storeOnSequencer(revocation);
            }
            // At the lowest level an owner may run release 0.4.0, which cannot confirm a revocation.
            if (admin.readConfig().featureLevel() > FeatureLevel.LOWEST) {
                sequencers.notifyOwners(revocation);
            }
        }
        System.out.printf(
                "Revoked the tokens of user=%s for document=%s that were issued before %s.%n",
                user, documentId, Instant.ofEpochMilli(revocation.issuedBeforeMillis()));
        return 0;
    }

    /** Release 0.4.0 has no such request, and copies a revocation from the coordinators by itself. */
    private static boolean hasUpgradedSequencer(ClusterAdmin admin) {
        return admin.readTable(MetadataTable.STATUSES).values().stream()
                .anyMatch(status -> status.value().release().maxFeatureLevel() > FeatureLevel.LOWEST);
    }
}
