package dev.lattice.cli.admin;

import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.protocol.Limits;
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
    public Integer call() throws IOException {
        if (!Limits.isValidName(user, Limits.MAX_USER_LENGTH)) {
            throw new IllegalArgumentException(
                    "USER must be 1 to " + Limits.MAX_USER_LENGTH + " characters without control characters");
        }
        if (!documentId.equals(Revocation.ALL_DOCUMENTS) && !Limits.isValidDocumentId(documentId)) {
            throw new IllegalArgumentException("DOCUMENT=" + documentId + " is not a valid document ID");
        }
        var revocation = new Revocation(user, documentId, System.currentTimeMillis());
        try (var admin = new ClusterAdmin(cluster.loadEnsemble())) {
            admin.storeRevocation(revocation);
        }
        System.out.printf(
                "Revoked the tokens of user=%s for document=%s that were issued before %s.%n",
                user, documentId, Instant.ofEpochMilli(revocation.issuedBeforeMillis()));
        return 0;
    }
}
