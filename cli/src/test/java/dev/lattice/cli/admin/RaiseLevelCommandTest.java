package dev.lattice.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.security.CredentialsCommand;
import dev.lattice.cli.security.SecretFiles;
import dev.lattice.gateway.auth.ResumeTokens;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.netty.ClusterCredentials;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaiseLevelCommandTest {
    @Test
    void firstResumeKeyVerifiesTokensOfTheCurrentCredentials(@TempDir Path directory) throws Exception {
        ClusterCredentials credentials = CredentialsCommand.generateCredentials(directory);
        byte[] token = new ResumeTokens(SecretFiles.readSecret(directory.resolve("resume-secret")))
                .issueToken("alice", "deal", 1, 5);
        var tokensWithNewCredentials = new ResumeTokens(new byte[32]);

        String hexSecret = RaiseLevelCommand.createFirstResumeKey(credentials).hexSecret();
        tokensWithNewCredentials.setClusterKey(
                new OwnerMessage.ResumeKey(0, HexFormat.of().parseHex(hexSecret)));

        assertThat(tokensWithNewCredentials.permitsResume(token, "alice", "deal", 1, 5))
                .isTrue();
    }
}
