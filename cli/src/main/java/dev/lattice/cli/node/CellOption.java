package dev.lattice.cli.node;

import picocli.CommandLine.Option;

/** The cell of a sequencer or gateway. */
final class CellOption {
    @Option(
            names = "--cell",
            paramLabel = "NAME",
            description = "The group of three to five sequencers, and their gateways, that this node works with.")
    private String name = "";

    /** Returns "" for none. */
    String getName() {
        if (!name.matches("[\\w.-]{0,64}")) {
            throw new IllegalArgumentException(
                    "--cell='" + name + "' must be up to 64 characters of A-Z a-z 0-9 _ . -");
        }
        return name;
    }
}
