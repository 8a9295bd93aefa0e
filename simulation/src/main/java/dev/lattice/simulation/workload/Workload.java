package dev.lattice.simulation.workload;

import dev.lattice.protocol.Feature;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.ScheduleSettings;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All users of one schedule. Each document has a user of the HTTP API, and a share of the editors. */
public final class Workload {
    /** Few enough that uploads meet the parts and the expiries of earlier ones. */
    private static final int UPLOAD_DOCUMENT_COUNT = 4;

    private static final int BACKEND_DOCUMENT_COUNT = 40;
    private static final Duration BACKEND_CREATION_TIME = Duration.ofSeconds(40);

    private final SimulatedCluster cluster;
    private final EditGenerator generator;
    private final RequestSender requestSender;
    private final List<Editor> editors = new ArrayList<>();
    private final List<FeedConsumer> feedConsumers = new ArrayList<>();
    private int requestUserCount;

    public Workload(SimulatedCluster cluster) {
        this.cluster = cluster;
        generator = new EditGenerator(
                cluster.getContext(),
                Feature.SCHEMA_2.isEnabledAt(cluster.getSettings().deployment().featureLevel()));
        requestSender = new RequestSender(cluster);
    }

    public static String getDocumentId(int documentIndex) {
        return "document-" + documentIndex;
    }

    /** Creates the documents, and opens each one's editors once it exists. */
    public void start() {
        ScheduleSettings settings = cluster.getSettings();
        for (int documentIndex = 0; documentIndex < settings.documentCount(); documentIndex++) {
            DocumentHistory history = cluster.getCommitCheck().getHistory(getDocumentId(documentIndex));
            if (cluster.getContext().getRandom().nextInt(4) == 0
                    && Feature.CONTINUATIONS.isEnabledAt(settings.deployment().featureLevel())) {
                generator.restrictToRuns(history);
            }
            var documentEditors = new ArrayList<Editor>();
            for (int index = documentIndex; index < settings.editorCount(); index += settings.documentCount()) {
                documentEditors.add(new Editor(cluster, generator, history, "editor-" + index));
            }
            editors.addAll(documentEditors);
            startRequestUser(history, () -> documentEditors.forEach(Editor::start));
        }
    }

    /** Starts consumers of the change feed, and gives them documents that change only a few times. */
    public void startBackend() {
        ScheduleContext context = cluster.getContext();
        for (String prefix : List.of("", "tenant-1:")) {
            var consumer = new FeedConsumer(cluster, prefix);
            feedConsumers.add(consumer);
            consumer.readChanges();
        }
        for (int index = 0; index < BACKEND_DOCUMENT_COUNT; index++) {
            String documentId = "tenant-%d:%d".formatted(context.getRandom().nextInt(3), index);
            context.getSimulation()
                    .schedule(context.pickDuration(BACKEND_CREATION_TIME, 3).toNanos(), () -> {
                        DocumentHistory history = cluster.getCommitCheck().getHistory(documentId);
                        requestSender.sendRequest(history, generator.createCreation("backend"), response -> {
                            if (context.getRandom().nextBoolean()) {
                                new LifecycleUser(context, requestSender, history).start();
                            }
                        });
                    });
        }
    }

    public void drainFeeds() {
        feedConsumers.forEach(FeedConsumer::startDraining);
    }

    public boolean areFeedsCurrentAsOf(long timeNanos) {
        return feedConsumers.stream().allMatch(consumer -> consumer.isCurrentAsOf(timeNanos));
    }

    public void checkFeeds() {
        feedConsumers.forEach(FeedConsumer::checkConvergence);
    }

    /** Lets two users race to create one more document, which a third then freezes and deletes. */
    public void createContendedDocument() {
        DocumentHistory history = cluster.getCommitCheck()
                .getHistory(getDocumentId(cluster.getSettings().documentCount()));
        startRequestUser(history, new LifecycleUser(cluster.getContext(), requestSender, history)::start);
        startRequestUser(history, () -> {});
    }

    /** Starts an upload to an ID without editors, which is abandoned or stalls for about the upload timeout. */
    public void startUnreliableUpload() {
        ScheduleContext context = cluster.getContext();
        DocumentHistory history = cluster.getCommitCheck()
                .getHistory("upload-" + context.getRandom().nextInt(UPLOAD_DOCUMENT_COUNT));
        var upload = new Upload(context, requestSender, history, generator.createCreation("api-" + requestUserCount++));
        if (context.getRandom().nextInt(3) > 0) {
            upload.abandonUpload();
        } else {
            upload.completeUpload(
                    context.pickDuration(
                            cluster.getSettings().getUploadTimeout().multipliedBy(3), 1),
                    () -> {});
        }
    }

    public List<Editor> getEditors() {
        return editors;
    }

    /** Returns whether every editor is connected, and no user waits for anything that began before {@code timeNanos}. */
    public boolean isCurrentAsOf(long timeNanos) {
        return requestSender.getOutstandingSinceNanos() > timeNanos
                && editors.stream()
                        .allMatch(editor -> editor.isConnected() && editor.getOutstandingSinceNanos() > timeNanos);
    }

    public void stopRequests() {
        requestSender.close();
    }

    /** A new owner resumes the conflict checks of a document at its first use. An editor's subscription must suffice for that. */
    public void readDocumentWithoutEditors(DocumentHistory history) {
        if (editors.stream().noneMatch(editor -> editor.getDocumentId().equals(history.getDocumentId()))) {
            requestSender.startCall(history, new DocumentRequest.ReadContent(0), response -> {});
        }
    }

    public void stopTyping() {
        editors.forEach(editor -> editor.setTyping(false));
    }

    public void checkConvergence() {
        editors.forEach(Editor::checkConvergence);
        generator.checkContiguity();
        editors.stream()
                .map(Editor::getDocumentId)
                .distinct()
                .map(cluster.getCommitCheck()::getHistory)
                .filter(history -> history.getCommittedSeq() > 0)
                .forEach(history -> StructuredText.checkLayout(
                        history.getDocumentId(), history.getContent(history.getCommittedSeq())));
    }

    public String describeState() {
        return Stream.concat(editors.stream().map(Editor::describeState), Stream.of(requestSender.describeState()))
                .collect(Collectors.joining("\n"));
    }

    private void startRequestUser(DocumentHistory history, Runnable onCreated) {
        var user =
                new RequestUser(cluster.getContext(), requestSender, generator, history, "api-" + requestUserCount++);

        user.start(onCreated);
    }
}
