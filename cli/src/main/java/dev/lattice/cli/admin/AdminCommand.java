package dev.lattice.cli.admin;

import picocli.CommandLine.Command;

@Command(
        name = "admin",
        description = "Creates, inspects and repairs a cluster.",
        subcommands = {
            InitCommand.class,
            StatusCommand.class,
            DrainCommand.class,
            RemoveNodeCommand.class,
            ActivateCommand.class,
            ForceRecoverCommand.class
        })
public final class AdminCommand {}
