package dev.lattice.cli.warmup;

import dev.lattice.cli.security.CredentialsCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import org.bouncycastle.operator.OperatorCreationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The training run. The launcher makes the JVM record it, and passes the cache to later starts. */
@Command(
        name = "create-aot-cache",
        description = "Writes lib/lattice.aot, with which gateways and sequencers start faster. Needs JDK 25 or newer.")
public final class CreateAotCacheCommand implements Callable<Integer> {
    private static final int SEQUENCER_COUNT = 3;

    @Mixin
    private JitWarmup warmup;

    @Override
    public Integer call()
            throws IOException, GeneralSecurityException, OperatorCreationException, InterruptedException {
        try (var directory = WarmupDirectory.create(Path.of(System.getProperty("java.io.tmpdir")))) {
            var topology = new JitWarmup.Topology(
                    SEQUENCER_COUNT,
                    CredentialsCommand.generateCredentials(directory.path().resolve("credentials")),
                    true);
            return warmup.runWarmup(topology, directory.path(), null) ? 0 : 1;
        }
    }
}
