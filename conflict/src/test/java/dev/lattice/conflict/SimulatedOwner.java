package dev.lattice.conflict;

import dev.lattice.conflict.SafetyOracle.UserAction;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.ReadableVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Transforms and logs edits as a sequencer does, and keeps each version with its tags. */
final class SimulatedOwner {
    /** An edit on its way to the log. */
    record Submission(
            String user,
            String clientId,
            long clientSeq,
            Delta delta,
            boolean isContinuation,
            Declaration declaration,
            List<Tagged> inserted,
            List<UserAction> actions) {
        Submission withDelta(Delta newDelta) {
            return new Submission(user, clientId, clientSeq, newDelta, isContinuation, declaration, inserted, actions);
        }
    }

    private record Bridge(long baseSeq, List<Submission> edits) {}

    final MemoryLog log;
    final SafetyOracle oracle = new SafetyOracle();
    ConflictDetector detector;
    long nowMillis;
    Consumer<LoggedEdit> onEntry = edit -> {};

    /** Without it, the versions have no tags and the detector does not follow. */
    boolean isChecked = true;

    private final List<List<Tagged>> versions = new ArrayList<>();
    private final Map<String, Bridge> bridges = new HashMap<>();
    private int nextFamily;

    SimulatedOwner(String text) {
        log = new MemoryLog(text);
        List<Tagged> characters = new ArrayList<>();
        for (int index = 0; index < text.length(); index++) {
            characters.add(new Tagged(text.charAt(index), false, createTag(null, "creator")));
            characters.get(characters.size() - 1).tag().seq = 1;
        }
        versions.add(characters);
        var keys = TaggedFragments.listFragments(characters).stream()
                .map(TaggedFragments.Fragment::key)
                .toList();
        oracle.recordEntry(1, "creator", List.of(new UserAction(0, keys, List.of(), 0, List.of())), characters);
        detector = ConflictDetector.create(log, 1);
    }

    Tagged.Tag createTag(Tagged.@Nullable Tag source, String client) {
        return new Tagged.Tag(source == null ? nextFamily++ : source.family, source, client);
    }

    long getHeadSeq() {
        return log.getHeadSeq();
    }

    List<Tagged> getVersion(long seq) {
        return versions.get((int) seq - 1);
    }

    List<Tagged> getHead() {
        return getVersion(getHeadSeq());
    }

    void handleSubmission(Submission submission, long baseSeq) {
        Bridge bridge = bridges.get(submission.clientId);
        List<Submission> edits =
                bridge == null ? new ArrayList<>() : transformEdits(bridge.edits, bridge.baseSeq, baseSeq);
        edits.add(submission);
        bridges.put(submission.clientId, new Bridge(baseSeq, edits));
        Delta delta = transformEdits(edits, baseSeq, getHeadSeq()).get(0).delta;
        appendEntry(submission, delta);
        LoggedEdit logged = log.getEdit(getHeadSeq());
        for (var repair = detector.createRepair(); repair != null; repair = detector.createRepair()) {
            var declaration = repair.declaration();
            String clientId = ConflictDetector.REPAIR_CLIENT_PREFIX + getHeadSeq();
            appendEntry(
                    new Submission(
                            repair.user(), clientId, 1, repair.delta(), false, declaration, List.of(), List.of()),
                    repair.delta());
        }
        onEntry.accept(logged);
    }

    void removeBridge(String clientId) {
        bridges.remove(clientId);
    }

    private List<Submission> transformEdits(List<Submission> edits, long fromSeq, long toSeq) {
        List<Submission> result = new ArrayList<>(edits);
        for (long seq = fromSeq + 1; seq <= toSeq && !result.isEmpty(); seq++) {
            LoggedEdit entry = log.getEdit(seq);
            if (entry.clientId().equals(result.get(0).clientId)) {
                result.remove(0);
                continue;
            }
            Delta remote = entry.delta();
            for (int index = 0; index < result.size(); index++) {
                Submission edit = result.get(index);
                result.set(index, edit.withDelta(remote.transformSubmitted(edit.delta, edit.isContinuation)));
                remote = edit.delta.transformLogged(remote, edit.isContinuation);
            }
        }
        return result;
    }

    private void appendEntry(Submission edit, Delta delta) {
        long seq = getHeadSeq() + 1;
        Declaration declaration = Declaration.decode(edit.declaration
                .toLogged(edit.delta, delta, edit.isContinuation, ReadableVersions.ALL)
                .encode());
        var logged = new LoggedEdit(
                seq,
                edit.user,
                edit.clientId,
                edit.clientSeq,
                nowMillis,
                delta,
                declaration,
                List.of(),
                ReadableVersions.ALL);
        versions.add(Tagged.applyDelta(getHead(), delta, edit.inserted));
        log.appendEdit(logged);
        edit.inserted.forEach(character -> character.tag().seq = seq);
        if (isChecked) {
            detector.advanceTo(log, seq);
            oracle.recordEntry(seq, edit.clientId, edit.actions, getHead());
        } else if (seq > 2000) {
            versions.set((int) seq - 2000, List.of());
        }
    }

    /** Returns the head with its conflicts in brackets, and bars for newlines. */
    String formatConflicts() {
        return MemoryLog.formatConflicts(Tagged.joinValues(getHead()), detector.listConflicts());
    }
}
