package dev.lattice.cli.admin;

import dev.lattice.cli.security.CredentialsCommand;
import dev.lattice.cli.security.SecretFiles;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.coordination.zookeeper.EnsembleAdmin;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.ResumeKeyRecord;
import dev.lattice.runtime.netty.ClusterCredentials;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "raise-level",
        description = "Raises the feature level once every node supports it. Older releases can then not rejoin.")
final class RaiseLevelCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Parameters(
            paramLabel = "LEVEL",
            description = "The new level. This release supports up to " + FeatureLevel.HIGHEST + ".")
    private int level;

    @Override
    public Integer call() throws IOException {
        if (level < FeatureLevel.LOWEST || level > FeatureLevel.HIGHEST) {
            throw new IllegalArgumentException(
                    "LEVEL=%d must be from %d to %d".formatted(level, FeatureLevel.LOWEST, FeatureLevel.HIGHEST));
        }
        Ensemble ensemble = cluster.loadEnsemble();
        ResumeKeyRecord resumeKey = createFirstResumeKey(ensemble.credentials());
        try (var admin = new ClusterAdmin(ensemble);
                var ensembleAdmin = new EnsembleAdmin(ensemble)) {
            int currentLevel = admin.readConfig().featureLevel();
            if (currentLevel > level) {
                throw new IllegalArgumentException(
                        "The feature level is %d, and cannot fall to LEVEL=%d".formatted(currentLevel, level));
            }
            if (currentLevel < level) {
                requireSupport(ClusterReleases.collectReleases(
                        ensemble.members(), ensembleAdmin.fetchReports(), admin.observeCluster()));
                admin.raiseFeatureLevel(level);
            }
            admin.createResumeKey(resumeKey);
        }
        System.out.println("The feature level is " + level + ".");
        return 0;
    }

    /**
     * Returns the secret of {@code credentials}, so that the resume tokens of earlier levels outlive them. Without
     * credentials those tokens are signed with the JWT secret, which must not leave the gateways.
     */
    static ResumeKeyRecord createFirstResumeKey(@Nullable ClusterCredentials credentials) {
        if (credentials == null) {
            return ResumeKeyRecord.generateKey();
        }
        byte[] secret = SecretFiles.readSecret(credentials.directory().resolve(CredentialsCommand.RESUME_SECRET_FILE));
        return new ResumeKeyRecord(HexFormat.of().formatHex(secret));
    }

    private void requireSupport(ClusterReleases releases) {
        List<String> obstacles = releases.listObstacles(level);
        if (!obstacles.isEmpty()) {
            throw new IllegalStateException("Cannot raise the feature level to " + level
                    + " until every node supports it:\n  - " + String.join("\n  - ", obstacles));
        }
    }
}
