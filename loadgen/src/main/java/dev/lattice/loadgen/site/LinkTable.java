package dev.lattice.loadgen.site;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The faults and the counters of the links whose delay one process adds. Thread-safe. */
public final class LinkTable {
    private final Map<List<String>, LinkDirection> directions = new ConcurrentHashMap<>();

    /** Replaces all faults. */
    public void setFaults(List<LinkFault> faults) {
        directions.values().forEach(direction -> direction.selectFault(faults));
    }

    public String formatMetrics() {
        return directions.values().stream().map(LinkDirection::formatMetrics).collect(Collectors.joining());
    }

    Link addLink(SiteRelay.Route route) {
        return new Link(
                getDirection(route.source(), route.destination(), route.roundTripMillis()),
                getDirection(route.destination(), route.source(), route.roundTripMillis()),
                route.targetAddress());
    }

    private LinkDirection getDirection(String source, String destination, int roundTripMillis) {
        return directions.computeIfAbsent(
                List.of(source, destination),
                unused -> new LinkDirection(source, destination, TimeUnit.MILLISECONDS.toNanos(roundTripMillis) / 2));
    }
}
