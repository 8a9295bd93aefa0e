package dev.lattice.loadgen.generator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.ClientHistory;
import dev.lattice.loadgen.check.Digests;
import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.typing.Keystroke;
import dev.lattice.loadgen.typing.SharedClauses;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.protocol.codec.DeltaJson;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A typist or reader in an {@link SdkProcess}. Its keystrokes are sent ahead, and typed there at their times. */
final class SdkClient extends LoadClient {
    private static final long BATCH_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final SdkProcess process;
    private final int index;
    private final ActiveDocument document;
    private final DocumentGroup group;
    private final @Nullable Keyboard keyboard;
    private final LatencyTimeline deliveries;
    private final LatencyTimeline saves;
    private final Queue<Long> unsavedNanos = new ArrayDeque<>();
    private OptionalLong copyDigest = OptionalLong.empty();
    private long lastRemoteSeq;
    private boolean hasFailed;

    /** @param keyboard null for a reader */
    SdkClient(SdkProcess process, String user, ActiveDocument document, @Nullable Keyboard keyboard) {
        super(process.loop, user, document.getShare().documentId());
        this.process = process;
        this.document = document;
        this.keyboard = keyboard;
        index = process.addClient(this);
        group = document.getShare().group();
        String className = Measurements.buildSdkName(group.name(), process.name);
        document.setClassName(user, className);
        deliveries = loop.measurements.getTimeline(className);
        saves = loop.measurements.getTimeline(Measurements.buildSaveName(className));
    }

    @Override
    void connect() {
        int sharedLength = group.sharedCharacters();
        process.sendCommand(Map.of(
                "type", "open",
                "index", index,
                "urls", loop.listGatewayUrls(group.gateways()),
                "token", loop.issueToken(user, documentId),
                "documentId", documentId,
                "shared", Map.of("start", sharedLength == 0 ? 0 : SharedClauses.START_INDEX, "length", sharedLength),
                "position", loop.random.nextDouble(),
                "sendsPresence", loop.plan.workload().presence()));
    }

    /** Call it once the content has arrived and the clock is set. */
    void sendKeystrokes() {
        if (keyboard == null || hasFailed) {
            return;
        }
        long elapsedNanos = Math.max(0, loop.getElapsedNanos());
        List<Keystroke> keystrokes = new ArrayList<>();
        keyboard.consumeDueKeystrokes(elapsedNanos + 2 * BATCH_NANOS, keystrokes::add);
        keystrokes.forEach(keystroke -> unsavedNanos.add(keystroke.scheduledNanos()));
        process.sendCommand(Map.of("type", "type", "index", index, "keystrokes", keystrokes));
        loop.scheduleDuringTyping(elapsedNanos + loop.random.nextLong(BATCH_NANOS), this::sendKeystrokes);
    }

    @Override
    boolean isStopped() {
        return hasFailed;
    }

    @Override
    boolean isSaved() {
        return unsavedNanos.isEmpty();
    }

    /** Call it after the process has exited. */
    @Override
    Optional<ClientHistory> close(boolean stayedOpen) {
        if (isSettling()) {
            addError(
                    "of the " + process.name + " ended offline or with " + unsavedNanos.size() + " unsaved keystrokes");
        }
        if (keyboard != null && !isSaved()) {
            keyboard.record.addUnsavedKeystrokes(
                    unsavedNanos.stream().mapToLong(Long::longValue).toArray());
        }
        return createHistory(stayedOpen, isSaved() ? copyDigest : OptionalLong.empty());
    }

    void handleReport(String type, JsonNode report) {
        switch (type) {
            case "snapshot" -> recordSnapshot(report.required("seq").asLong());
            case "entries" -> {
                report.required("savedEdits").forEach(this::recordSavedEdit);
                recordDeliveries(report.required("deliveries"));
            }
            case "offline" -> {
                long elapsedNanos = readNanos(report.required("micros"));
                if (recordDisconnect(elapsedNanos)) {
                    recordDisconnectCause(elapsedNanos, "The " + process.name + " went offline");
                }
            }
            case "online" -> recordResume(readNanos(report.required("micros")));
            case "content" -> {
                getStream().advanceTo(report.required("seq").asLong());
                copyDigest = OptionalLong.of(Digests.digestContent(DeltaJson.fromJson(report.required("content"))));
            }
            default -> {
                hasFailed = true;
                addError("of the " + process.name + " failed: "
                        + report.required("message").asText());
            }
        }
    }

    private void recordSavedEdit(JsonNode saved) {
        long[] scheduledNanos = LongStream.generate(unsavedNanos::remove)
                .limit(saved.required("keystrokeCount").asInt())
                .toArray();
        long seq = saved.required("seq").asLong();
        Objects.requireNonNull(keyboard)
                .record
                .addSavedEdit(
                        new TypingRecord.Edit(
                                scheduledNanos,
                                saved.required("insertedText").asText(),
                                saved.required("deletedText").asText(),
                                saved.required("seenSeq").asLong()),
                        seq);
        recordEntry(seq, user, readNanos(saved.required("micros")), saves);
    }

    private void recordDeliveries(JsonNode triples) {
        for (int offset = 0; offset < triples.size(); offset += 3) {
            long seq = triples.get(offset).asLong();
            if (seq <= lastRemoteSeq) {
                loop.violations.add(
                        Check.ORDER, "user=%s applied seq=%d after seq=%d".formatted(user, seq, lastRemoteSeq));
            }
            lastRemoteSeq = seq;
            recordEntry(
                    seq,
                    process.getUser(triples.get(offset + 1).asInt()),
                    readNanos(triples.get(offset + 2)),
                    deliveries);
        }
    }

    private void recordEntry(long seq, String author, long elapsedNanos, LatencyTimeline timeline) {
        getStream().addAuthor(seq, author);
        loop.getDeliveryTimer(document).recordEntry(author, seq, elapsedNanos, timeline);
        loop.countEntry(elapsedNanos, author.equals(user), () -> author);
    }

    private static long readNanos(JsonNode micros) {
        return TimeUnit.MICROSECONDS.toNanos(micros.asLong());
    }
}
