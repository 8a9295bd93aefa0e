package dev.lattice.loadgen.cluster;

import dev.lattice.loadgen.site.LinkFault;
import dev.lattice.loadgen.workload.FaultSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The directions that a fault of links affects.
 *
 * @param lostZones the zones that are cut off from every other endpoint, in both directions
 */
record LinkTargets(List<LinkFault> faults, List<String> lostZones) {
    /**
     * @param endpoints every zone, and {@link LinkFault#CLIENTS}
     * @param aliases the zone that each name such as {@code owner-zone} stands for
     */
    static LinkTargets resolveTargets(FaultSpec spec, List<String> endpoints, Map<String, String> aliases)
            throws IOException {
        var faults = new ArrayList<LinkFault>();
        var lostZones = new ArrayList<String>();
        boolean isCut = spec.action() == FaultSpec.Action.CUT;
        for (String target : spec.targets()) {
            var names = new ArrayList<String>();
            for (String name : target.split(">", -1)) {
                names.add(aliases.getOrDefault(name, name));
            }
            if (names.size() > 2
                    || !endpoints.containsAll(names)
                    || (names.size() == 2 && names.get(0).equals(names.get(1)))) {
                throw new IOException("target='%s' must be one of %s or %s, or two different ones as SOURCE>DESTINATION"
                        .formatted(target, endpoints, aliases));
            }
            if (isCut && names.size() == 1 && !names.contains(LinkFault.CLIENTS)) {
                lostZones.add(names.get(0));
            }
            for (String source : endpoints) {
                for (String destination : endpoints) {
                    List<String> direction = List.of(source, destination);
                    if (!source.equals(destination)
                            && (direction.equals(names) || (names.size() == 1 && direction.containsAll(names)))) {
                        faults.add(new LinkFault(source, destination, isCut, isCut ? 0 : spec.delayMillis()));
                    }
                }
            }
        }
        return new LinkTargets(faults, lostZones);
    }
}
