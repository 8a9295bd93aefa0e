package dev.lattice.cli.admin;

import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ResumeKeyRecord;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "rotate-resume-key", description = "Replaces the cluster's key for resume tokens, after a leak.")
final class RotateResumeKeyCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        try (var admin = new ClusterAdmin(cluster.loadEnsemble())) {
            // This fails if the cluster does not exist.
            admin.readConfig();
            admin.putRecord(MetadataTable.RESUME_KEYS, ResumeKeyRecord.KEY, ResumeKeyRecord.generateKey());
        }
        System.out.println("The resume key is replaced.");
        return 0;
    }
}
