package dev.lattice.loadgen.workload;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.lattice.loadgen.BenchJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Reads a workload's JSON, fills in the defaults and applies overrides. Bad input throws IllegalArgumentException. */
public final class WorkloadBuilder {
    public static final List<String> BUILT_IN_NAMES = List.of(
            "hot-room",
            "hot-room-suggesting",
            "hot-room-negotiating",
            "hot-room-structured",
            "closing-call",
            "closing-call-short",
            "audience",
            "agents",
            "many-documents",
            "peak",
            "faults",
            "faults-short",
            "slow-readers",
            "frozen-gateway",
            "slow-owner",
            "slow-gateway",
            "slow-replica",
            "stalling-owner",
            "stalling-gateway",
            "lost-zone",
            "three-sites",
            "lost-site",
            "large-pastes",
            "large-opens",
            "reconnect-storm",
            "rolling-restart",
            "overload",
            "soak",
            "jit-warmup");

    private static final String RANGES = "ranges";

    private final JsonNode defaults = readResource("defaults");
    private final ObjectNode root;

    /** @param nameOrPath a built-in name, or the path of a JSON file */
    public WorkloadBuilder(String nameOrPath) {
        root = addDefaults(
                addBaseFields(
                        BUILT_IN_NAMES.contains(nameOrPath) ? readResource(nameOrPath) : readFile(Path.of(nameOrPath))),
                "workload");
        addNestedDefaults();
    }

    public WorkloadBuilder applyScale(double scale) {
        Ranges.require("scale", scale, 1e-6, 1000);
        for (JsonNode group : root.get("groups")) {
            switch (group.get("scaleBy").asText()) {
                case "documents" -> multiplyCounts(group, scale, "documents");
                case "clients" -> multiplyCounts(group, scale, "typists", "maxTypists", "slowReaders");
                default -> {}
            }
        }
        multiplyCounts(root.get("stored"), scale, "documents", "largeDocuments");
        multiplyCounts(root.get("idle"), scale, "connections");
        // Cold opens scale down with their documents, so that none is opened twice, but stay a sample at any size.
        JsonNode coldOpensPerSecond = root.at("/idle/coldOpensPerSecond");
        if (!coldOpensPerSecond.isNumber()) {
            throw new IllegalArgumentException(
                    "Invalid workload: coldOpensPerSecond=%s must be a number".formatted(coldOpensPerSecond));
        }
        root.withObjectProperty("idle").put("coldOpensPerSecond", coldOpensPerSecond.asDouble() * Math.min(1, scale));
        return this;
    }

    /**
     * Replaces one field.
     *
     * @param path such as {@code groups.0.characters}
     * @param value JSON, or plain text for a field that holds a string
     */
    public WorkloadBuilder setField(String path, String value) {
        var pointer = JsonPointer.compile("/" + path.replace('.', '/'));
        JsonNode previous = root.at(pointer);
        if (previous.isMissingNode() || !(root.at(pointer.head()) instanceof ObjectNode parent)) {
            throw new IllegalArgumentException("The workload has no field with path='" + path + "'");
        }
        try {
            boolean isText = previous.isTextual() || previous.isNull();
            parent.set(
                    pointer.last().getMatchingProperty(),
                    isText ? TextNode.valueOf(value) : BenchJson.MAPPER.readTree(value));
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException("value='%s' of path='%s' is not JSON".formatted(value, path), exception);
        }
        if (parent.get(RANGES) instanceof ObjectNode ranges) {
            ranges.remove(pointer.last().getMatchingProperty());
        }
        addNestedDefaults();
        return this;
    }

    /**
     * Replaces each field that its group lists under {@code ranges} by a log-uniform draw from that range. The group's
     * document count then changes to keep its keystroke rate, and the idle connections to keep the connection count.
     * Fields of one name share their draw, so that all groups reach the end of a range together.
     */
    public WorkloadBuilder drawShape(long seed) {
        Workload nominal = build();
        for (JsonNode group : root.get("groups")) {
            for (Map.Entry<String, JsonNode> range : group.get(RANGES).properties()) {
                double minimum = range.getValue().path(0).asDouble();
                double maximum = range.getValue().path(1).asDouble();
                if (!group.path(range.getKey()).isNumber() || minimum <= 0 || maximum < minimum) {
                    throw new IllegalArgumentException(
                            "Invalid workload: ranges.%s=%s must give a numeric field a positive minimum and a maximum"
                                    .formatted(range.getKey(), range.getValue()));
                }
                double quantile =
                        new SplittableRandom(seed * 31 + range.getKey().hashCode()).nextDouble();
                ((ObjectNode) group).put(range.getKey(), minimum * Math.pow(maximum / minimum, quantile));
            }
        }
        List<DocumentGroup> drawnGroups = build().groups();
        for (int index = 0; index < drawnGroups.size(); index++) {
            DocumentGroup before = nominal.groups().get(index);
            DocumentGroup after = drawnGroups.get(index);
            multiplyCounts(
                    root.get("groups").get(index),
                    before.countAllTypists()
                            * before.keysPerSecond()
                            / (after.countAllTypists() * after.keysPerSecond()),
                    "documents");
        }
        int idleCount = nominal.idle().connections();
        root.withObjectProperty("idle")
                .put(
                        "connections",
                        idleCount == 0
                                ? 0
                                : Math.max(0, idleCount + nominal.countConnections() - build().countConnections()));
        return this;
    }

    /** Adds a fault a third of the way through the measured period. */
    public WorkloadBuilder addFault(FaultSpec.Action action, String target, double downSeconds) {
        ObjectNode fault = root.withArrayProperty("faults").addObject();
        fault.set("action", BenchJson.MAPPER.valueToTree(action));
        fault.putArray("targets").add(target);
        fault.put("atSecond", root.get("durationSeconds").asInt() / 3).put("downSeconds", downSeconds);
        addNestedDefaults();
        return this;
    }

    public Workload build() {
        ObjectNode fields = root.deepCopy();
        fields.get("groups").forEach(group -> ((ObjectNode) group).remove(RANGES));
        try {
            return BenchJson.MAPPER.treeToValue(fields, Workload.class);
        } catch (JsonProcessingException exception) {
            String reason = exception instanceof ValueInstantiationException && exception.getCause() != null
                    ? exception.getCause().getMessage()
                    : exception.getOriginalMessage();
            throw new IllegalArgumentException(
                    "Invalid workload" + describeField(exception) + ": " + reason, exception);
        }
    }

    /** Returns " at PATH", with the path as {@link #setField} takes it, or "" for the workload as a whole. */
    private static String describeField(JsonProcessingException exception) {
        if (!(exception instanceof JsonMappingException failure)
                || failure.getPath().isEmpty()) {
            return "";
        }
        return failure.getPath().stream()
                .map(step -> Objects.requireNonNullElse(step.getFieldName(), Integer.toString(step.getIndex())))
                .collect(Collectors.joining(".", " at ", ""));
    }

    private static void multiplyCounts(JsonNode node, double scale, String... fields) {
        for (String field : fields) {
            if (!node.get(field).isInt()) {
                throw new IllegalArgumentException(
                        "Invalid workload: %s=%s must be an integer".formatted(field, node.get(field)));
            }
            int count = node.get(field).asInt();
            ((ObjectNode) node).put(field, count == 0 ? 0 : Math.toIntExact(Math.max(1, Math.round(count * scale))));
        }
    }

    private void addNestedDefaults() {
        addDefaults(root.get("stored"), "stored");
        addDefaults(root.get("network"), "network");
        addDefaults(root.get("idle"), "idle");
        addDefaults(root.get("sdk"), "sdk");
        root.get("groups").forEach(group -> addDefaults(group, "group"));
        root.get("faults").forEach(fault -> addDefaults(fault, "fault"));
    }

    private ObjectNode addDefaults(JsonNode node, String section) {
        if (!(node instanceof ObjectNode object)) {
            throw new IllegalArgumentException("Invalid workload: " + section + " must be a JSON object");
        }
        for (Map.Entry<String, JsonNode> field : defaults.get(section).properties()) {
            if (!object.hasNonNull(field.getKey())) {
                object.set(field.getKey(), field.getValue().deepCopy());
            }
        }
        return object;
    }

    /** Adds the top-level fields that {@code workload} omits from the built-in workload that it extends. */
    private static JsonNode addBaseFields(JsonNode workload) {
        if (!(workload instanceof ObjectNode fields) || !fields.has("extends")) {
            return workload;
        }
        String baseName = fields.remove("extends").asText();
        if (!BUILT_IN_NAMES.contains(baseName)) {
            throw new IllegalArgumentException("Invalid workload: extends='%s' must be one of: %s"
                    .formatted(baseName, String.join(", ", BUILT_IN_NAMES)));
        }
        return ((ObjectNode) addBaseFields(readResource(baseName))).setAll(fields);
    }

    private static JsonNode readFile(Path path) {
        if (!Files.isRegularFile(path)) {
            throw new IllegalArgumentException("Workload '%s' is neither a file nor one of: %s"
                    .formatted(path, String.join(", ", BUILT_IN_NAMES)));
        }
        try {
            return BenchJson.MAPPER.readTree(path.toFile());
        } catch (IOException exception) {
            throw new IllegalArgumentException(
                    "Cannot read workload " + path + ": " + exception.getMessage(), exception);
        }
    }

    private static JsonNode readResource(String name) {
        try (InputStream input = WorkloadBuilder.class.getResourceAsStream("/workloads/" + name + ".json")) {
            return BenchJson.MAPPER.readTree(input);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
