package dev.lattice.loadgen.generator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.DocumentGroup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs the editor in Chromium, on the first document. The process itself checks the page's text against the log. */
final class BrowserProcess extends ClientProcess {
    private final Runnable afterOpen;
    private long startEpochMillis;

    BrowserProcess(GeneratorLoop loop, Runnable afterOpen) throws IOException {
        super(loop, Measurements.BROWSER, "web/editor/bench/browser-process", List.of());
        this.afterOpen = afterOpen;
        DocumentGroup group = loop.plan.workload().groups().get(0);
        String documentId = loop.plan.getDocumentId(group, 0);
        String editorUser = "browser-" + loop.plan.runId();
        sendCommand(Map.of(
                "type",
                "open",
                "urls",
                loop.listGatewayUrls(group.gateways()),
                "documentId",
                documentId,
                "editorUser",
                editorUser,
                "editorToken",
                group.suggests()
                        ? loop.issueSuggesterToken(editorUser, documentId)
                        : loop.issueToken(editorUser, documentId),
                "probeToken",
                loop.issueToken("probe-" + loop.plan.runId(), documentId),
                "stopSecond",
                loop.plan.workload().computeStopSecond(),
                "participantCount",
                loop.plan.workload().presence() ? group.countTypists(0) : 0));
    }

    @Override
    void startClock(RunClock clock) {
        startEpochMillis = clock.getStartEpochMillis();
        super.startClock(clock);
    }

    @Override
    int countClients() {
        return 1;
    }

    @Override
    void handleReport(String type, JsonNode report) {
        switch (type) {
            case "opened" -> afterOpen.run();
            case "paints" -> recordPaints(report);
            default -> addError(report.required("message").asText());
        }
    }

    private void recordPaints(JsonNode report) {
        LatencyTimeline timeline = loop.measurements.getTimeline(
                report.required("source").asText().equals("local")
                        ? Measurements.LOCAL_PAINT
                        : Measurements.REMOTE_PAINT);
        JsonNode scheduledTimes = report.required("scheduledTimes");
        for (int index = 0; index < scheduledTimes.size(); index++) {
            long scheduledMillis = scheduledTimes.get(index).asLong();
            int second = RunClock.convertToSecond(TimeUnit.MILLISECONDS.toNanos(scheduledMillis - startEpochMillis));
            JsonNode paintTime = report.required("paintTimes").get(index);
            if (paintTime.isNull()) {
                timeline.recordMissing(second, 1);
            } else {
                timeline.recordLatency(second, TimeUnit.MILLISECONDS.toNanos(paintTime.asLong() - scheduledMillis));
            }
        }
    }
}
