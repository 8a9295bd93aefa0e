package dev.lattice.cli.admin;

import dev.lattice.cli.backup.BackupCommand;
import dev.lattice.cli.backup.RestoreCommand;
import dev.lattice.cli.backup.VerifyCommand;
import picocli.CommandLine.Command;

@Command(
        name = "admin",
        description = "Creates, inspects and repairs a cluster.",
        subcommands = {
            InitCommand.class,
            StatusCommand.class,
            DocumentCommand.class,
            RaiseLevelCommand.class,
            DrainCommand.class,
            RemoveNodeCommand.class,
            ActivateCommand.class,
            ForceRecoverCommand.class,
            RevokeCommand.class,
            RotateResumeKeyCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            VerifyCommand.class
        })
public final class AdminCommand {}
