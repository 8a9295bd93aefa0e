package dev.lattice.log.witness;

import dev.lattice.log.LogCounter;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.GroupCommit;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.cluster.WitnessRecord;
import dev.lattice.protocol.cluster.WitnessRecord.Observation;
import dev.lattice.protocol.cluster.WitnessRecord.Report;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how far each node's journal has come, outside that node's machine, which a snapshot can roll back whole.
 *
 * <ul>
 *   <li>Each frame with entries or acknowledgements carries a {@link Report}.
 *   <li>A node publishes its observations to the coordinators when it loses a link, and with each commit that a replica lacks, unless it has published a {@link Delegation}.
 *   <li>A new link carries no request until its opener has read the coordinators or heard from all its peers, and each end has told the other what
 *       was observed of it.
 * </ul>
 */
public final class Witness {
    /** Bounds the writes to the coordinators while a replica is down. */
    private static final long PUBLICATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final NodeContext context;
    private final GroupCommit groupCommit;
    private final RollbackDetector detector;

    /** By observed node, then by witness. */
    private final Map<String, Map<String, Observation>> observations = new TreeMap<>();

    private final WitnessedCommits ownCommits = new WitnessedCommits();
    private final WitnessedCommits storedCommits = new WitnessedCommits();
    private final WitnessedCommits delegatedCommits = new WitnessedCommits();
    private final Map<String, Long> firstIncarnationsByDelegate = new HashMap<>();
    private final Delegations ownDelegations;
    private final Predicate<Delegation> isObsolete;
    private Map<String, Delegations> storedDelegations = Map.of();
    private final Set<String> linkedNodeIds = new HashSet<>();
    private final List<Runnable> publicationCallbacks = new ArrayList<>();
    private Runnable lateRefreshListener = () -> {};
    private List<Runnable> refreshCallbacks = new ArrayList<>();
    private @Nullable Versioned<WitnessRecord> storedRecord;
    private long nextPublicationNanos;
    private boolean unpublished;
    private boolean publicationDue;
    private boolean publishing;
    private boolean refreshDue;
    private boolean refreshing;
    private boolean refreshFailed;
    private boolean closed;

    /**
     * @param records the table as read at this start
     * @param isObsolete whether a later epoch of a delegation's shard has committed an entry
     */
    public Witness(
            NodeContext context,
            GroupCommit groupCommit,
            RollbackDetector detector,
            Map<String, Versioned<WitnessRecord>> records,
            Predicate<Delegation> isObsolete) {
        this.context = context;
        this.groupCommit = groupCommit;
        this.detector = detector;
        this.nextPublicationNanos = context.getLoop().getNanoTime();
        this.isObsolete = isObsolete;
        learnRecords(records);
        // Takeovers still need the delegations of earlier starts.
        this.ownDelegations = Delegations.decodeDelegations(
                storedRecord == null ? "" : storedRecord.value().delegations());
    }

    /** {@code listener} runs at the first successful read after a failed one, before any further publication. */
    public void setLateRefreshListener(Runnable listener) {
        lateRefreshListener = listener;
    }

    /** Returns whether the latest read of the coordinators has failed. */
    public boolean hasRefreshFailed() {
        return refreshFailed;
    }

    public RollbackDetector getDetector() {
        return detector;
    }

    /** Returns this node's position, as the observation that {@code witnessId} is to keep. */
    public List<Observation> createReport(String witnessId) {
        Report report = detector.createReport(witnessId, groupCommit.getWriteCounter());
        return List.of(new Observation(witnessId, context.getNodeId(), report));
    }

    /** Returns what any witness is known to have seen of {@code nodeId}. */
    public List<Observation> listObservations(String nodeId) {
        return List.copyOf(observations.getOrDefault(nodeId, Map.of()).values());
    }

    /** Adds observations, and exits if one shows that this node was rolled back. */
    public void learnObservations(List<Observation> newObservations) {
        for (Observation observation : newObservations) {
            if (context.isLocalNode(observation.nodeId())) {
                detector.checkObservation(observation);
            }
            addObservation(observation);
        }
    }

    private void learnRecords(Map<String, Versioned<WitnessRecord>> records) {
        storedDelegations = new TreeMap<>();
        records.forEach((witnessId, record) -> {
            storedDelegations.put(
                    witnessId, Delegations.decodeDelegations(record.value().delegations()));
            learnObservations(record.value().observations());
            storedCommits.addCommits(record.value().commits());
            if (context.isLocalNode(witnessId)) {
                ownCommits.addCommits(record.value().commits());
                learnOwnRecord(record);
            }
        });
        ownCommits.removeCommitsBefore(storedCommits);
    }

    /**
     * Reads the coordinators, then runs {@code callback}. It also runs if they do not answer, which {@link
     * #hasRefreshFailed} shows; the read is then repeated in the background.
     */
    public void refreshObservations(Runnable callback) {
        refreshCallbacks.add(callback);
        refreshDue = true;
        startDueRefresh();
    }

    /** Returns the highest commit of {@code record}'s generation that the coordinators or a delegate have reported. */
    public LogPrefix getWitnessedCommit(ShardRecord record) {
        LogPrefix commit =
                storedCommits.getCommit(record.shard()).selectLater(delegatedCommits.getCommit(record.shard()));
        return commit.position().epoch() < record.recoveryEpoch() ? LogPrefix.EMPTY : commit;
    }

    /** Runs {@code callback} once the coordinators have stored {@code prefix}, and the positions of this node and its peers. */
    public void publishCommit(int shard, LogPrefix prefix, Runnable callback) {
        ownCommits.addCommit(shard, prefix);
        publicationCallbacks.add(callback);
        unpublished = true;
        requestPublication();
    }

    /** Returns the open delegations of {@code record}'s generation, as of the latest read of the coordinators. */
    public List<Delegation> listDelegations(ShardRecord record) {
        return storedDelegations.values().stream()
                .flatMap(delegations -> delegations.findDelegation(record.shard()).stream())
                .filter(delegation -> delegation.epoch() >= record.recoveryEpoch())
                .toList();
    }

    /** Learns a delegate's answer to a fence. */
    public void learnDelegatedCommit(String delegateId, long firstIncarnation, int shard, LogPrefix commit) {
        firstIncarnationsByDelegate.merge(delegateId, firstIncarnation, Math::max);
        delegatedCommits.addCommit(shard, commit);
    }

    /** Returns the delegates of {@code delegation} that are not known to have lost their disk since. */
    public List<String> listIntactDelegates(Delegation delegation) {
        return delegation.listDelegateIds().stream()
                .filter(nodeId ->
                        delegation.isWitnessedBy(nodeId, firstIncarnationsByDelegate.getOrDefault(nodeId, 0L)))
                .toList();
    }

    /** Replaces this node's delegation of the shard, so the epoch of {@code delegation} must have committed an entry. */
    public void publishDelegation(Delegation delegation, Runnable callback) {
        ownDelegations.putDelegation(delegation);
        publishCommit(delegation.shard(), LogPrefix.EMPTY, callback);
    }

    /** Replaces a fenced delegation by its {@code lastCommit}, in one write. */
    public void withdrawDelegation(Delegation delegation, LogPrefix lastCommit) {
        ownDelegations.removeDelegation(delegation);
        publishCommit(delegation.shard(), lastCommit, () -> {});
    }

    public void handleNewLink(String nodeId) {
        linkedNodeIds.add(nodeId);
    }

    /**
     * The peer may restart, and then asks only the coordinators. Or this node was rolled back. That breaks all its
     * links, so the read can wait for a witness's link while one is left. Otherwise every node would read every record
     * whenever one stops, just when the failover needs the coordinators.
     */
    public void handleLinkLoss(String nodeId) {
        linkedNodeIds.remove(nodeId);
        requestPublication();
        if (detector.isWitness(nodeId) || linkedNodeIds.stream().noneMatch(detector::isWitness)) {
            refreshObservations(() -> {});
        }
    }

    public void handleTick() {
        startDueRefresh();
    }

    public void close() {
        closed = true;
    }

    /** A read can end after a later write. */
    private void learnOwnRecord(Versioned<WitnessRecord> record) {
        if (storedRecord == null || record.version() > storedRecord.version()) {
            storedRecord = record;
        }
    }

    private void addObservation(Observation observation) {
        Map<String, Observation> observationsByWitness =
                observations.computeIfAbsent(observation.nodeId(), nodeId -> new TreeMap<>());
        Observation known = observationsByWitness.get(observation.witnessId());
        if (known == null || observation.report().isAfter(known.report())) {
            observationsByWitness.put(observation.witnessId(), observation);
            unpublished |= context.isLocalNode(observation.witnessId());
        }
    }

    private void startDueRefresh() {
        if (!refreshDue || refreshing || closed) {
            return;
        }
        refreshDue = false;
        refreshing = true;
        context.incrementCounter(LogCounter.WITNESS_READS, 1);
        List<Runnable> callbacks = takeRefreshCallbacks();
        context.environment()
                .metadata()
                .readTable(MetadataTable.WITNESSES, records -> finishRefresh(records, callbacks));
    }

    private void finishRefresh(Optional<Map<String, Versioned<WitnessRecord>>> records, List<Runnable> callbacks) {
        refreshing = false;
        if (closed) {
            return;
        }
        if (records.isPresent()) {
            learnRecords(records.get());
            if (refreshFailed) {
                refreshFailed = false;
                lateRefreshListener.run();
            }
            startDueRefresh();
            startDuePublication();
        } else {
            refreshFailed = true;
            refreshDue = true;
            callbacks.addAll(takeRefreshCallbacks());
        }
        callbacks.forEach(Runnable::run);
    }

    private List<Runnable> takeRefreshCallbacks() {
        List<Runnable> callbacks = refreshCallbacks;
        refreshCallbacks = new ArrayList<>();
        return callbacks;
    }

    private void requestPublication() {
        if (unpublished && !publicationDue) {
            publicationDue = true;
            // A frame's report follows its acknowledgements.
            schedulePublication();
        }
    }

    private void schedulePublication() {
        long delayNanos = nextPublicationNanos - context.getLoop().getNanoTime();
        context.getLoop().schedule(Math.max(0, delayNanos), this::startDuePublication);
    }

    private void startDuePublication() {
        if (!publicationDue || publishing || refreshFailed || closed) {
            return;
        }
        learnObservations(createReport(context.getNodeId()));
        publicationDue = false;
        unpublished = false;
        publishing = true;
        nextPublicationNanos = context.getLoop().getNanoTime() + PUBLICATION_INTERVAL_NANOS;
        int callbackCount = publicationCallbacks.size();
        context.incrementCounter(LogCounter.WITNESS_PUBLICATIONS, 1);
        String nodeId = context.getNodeId();
        ownDelegations.removeDelegations(isObsolete);
        var record = new WitnessRecord(
                observations.values().stream()
                        .map(observationsByWitness -> observationsByWitness.get(nodeId))
                        .filter(Objects::nonNull)
                        .toList(),
                ownCommits.encodeCommits(),
                ownDelegations.encodeDelegations());
        Versioned<WitnessRecord> previous = storedRecord;
        var published = new Versioned<>(record, previous == null ? 0 : previous.version() + 1);
        context.environment()
                .metadata()
                .compareAndSet(
                        MetadataTable.WITNESSES,
                        nodeId,
                        previous == null ? null : previous.value(),
                        record,
                        outcome -> finishPublication(published, callbackCount, outcome));
    }

    private void finishPublication(
            Versioned<WitnessRecord> published, int callbackCount, MetadataStore.Outcome outcome) {
        Runnable continuePublishing = () -> {
            publishing = false;
            if (publicationDue) {
                schedulePublication();
            }
        };
        if (outcome == MetadataStore.Outcome.APPLIED) {
            learnOwnRecord(published);
            List<Runnable> callbacks = List.copyOf(publicationCallbacks.subList(0, callbackCount));
            publicationCallbacks.subList(0, callbackCount).clear();
            continuePublishing.run();
            callbacks.forEach(Runnable::run);
        } else {
            // The record is read again, and is an earlier one if the coordinators have lost writes.
            storedRecord = null;
            publicationDue = true;
            refreshObservations(continuePublishing);
        }
    }
}
