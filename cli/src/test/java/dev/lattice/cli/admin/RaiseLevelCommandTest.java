package dev.lattice.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.security.CredentialsCommand;
import dev.lattice.cli.security.SecretFiles;
import dev.lattice.gateway.auth.ResumeClaims;
import dev.lattice.gateway.auth.ResumeTokens;
import dev.lattice.gateway.auth.RevocationList;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.netty.ClusterCredentials;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaiseLevelCommandTest {
    @Test
    void firstResumeKeyVerifiesTokensOfTheCurrentCredentials(@TempDir Path directory) throws Exception {
        ClusterCredentials credentials = CredentialsCommand.generateCredentials(directory);
        var claims = new ResumeClaims(5, ReadableVersions.startAt(5), 0, 0);
        byte[] token = createResumeTokens(SecretFiles.readSecret(directory.resolve("resume-secret")))
                .issueToken("alice", "deal", 1, claims);
        var tokensWithNewCredentials = createResumeTokens(new byte[32]);

        String hexSecret = RaiseLevelCommand.createFirstResumeKey(credentials).hexSecret();
        tokensWithNewCredentials.setClusterKey(
                new OwnerMessage.ResumeKey(0, HexFormat.of().parseHex(hexSecret)));

        assertThat(tokensWithNewCredentials.verifyToken(token, "alice", "deal", 1))
                .isEqualTo(claims);
    }

    private static ResumeTokens createResumeTokens(byte[] secret) {
        return new ResumeTokens(secret, new ClusterLevel(), new RevocationList(), () -> 0);
    }
}
