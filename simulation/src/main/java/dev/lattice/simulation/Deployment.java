package dev.lattice.simulation;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.simulation.fault.Fault;
import java.util.random.RandomGenerator;

/**
 * How the operator has set up a cluster at its start.
 *
 * @param cellCount each cell has the sequencer and gateway counts of the {@link ScheduleSettings}
 * @param usesCells whether nodes start with their cell and URL. Otherwise they get them in a conversion
 */
public record Deployment(int cellCount, boolean usesCells, int featureLevel) {
    static final Deployment DEFAULT = new Deployment(1, false, FeatureLevel.HIGHEST);

    /** Returns a deployment in which {@code fault} has an effect. Otherwise one in 3 has two cells, one in 6 level 1, one the lowest supported level, and one the previous level. */
    static Deployment pickDeployment(RandomGenerator random, Fault fault) {
        int featureLevel = switch (fault == Fault.LEVEL_RAISE ? 0 : random.nextInt(6)) {
            case 0 -> FeatureLevel.INITIAL;
            case 1 -> FeatureLevel.LOWEST;
            case 2 -> FeatureLevel.HIGHEST - 1;
            default -> FeatureLevel.HIGHEST;
        };
        return switch (fault) {
            case CELL_CONVERSION -> new Deployment(2, false, featureLevel);
            case CELL_ADDITION -> new Deployment(random.nextInt(1, 3), true, featureLevel);
            case CELL_REMOVAL, CELL_GATEWAYS_KILL, CELL_GATEWAYS_POWER_LOSS, CELL_GATEWAYS_PARTITION ->
                new Deployment(2, true, featureLevel);
            case ZONE_ISOLATION, ZONE_PARTITION -> new Deployment(random.nextInt(1, 4), true, featureLevel);
            default -> new Deployment(random.nextInt(3) == 0 ? 2 : 1, random.nextInt(4) > 0, featureLevel);
        };
    }
}
