package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.ClientKey;
import dev.lattice.store.DocumentReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Where users last edited the base. A version can end between two keystrokes of a word, which both sides then share. */
final class BaseCarets {
    /** Exceeds the entries between one typist's keystrokes in a room of 300. */
    private static final int MAX_ENTRY_COUNT = 1000;

    /** A pause of 2 s ends a run of typing, and each of its edits may take as long to reach the log. */
    private static final long MAX_PAUSE_MILLIS = 4000;

    /** Its user has typed {@code [runStart, index)} without a pause. */
    private record Caret(int runStart, int index, boolean followsDeletion, long timeMillis) {}

    /** From the least recent. */
    private final Map<ClientKey, Caret> carets = new LinkedHashMap<>();

    private final ClientKey batchClient;

    BaseCarets(DocumentReader reader, long baseSeq, ClientKey batchClient, Set<String> users, CostMeter meter) {
        this.batchClient = batchClient;
        reader.visitEntries(Math.max(1, baseSeq - MAX_ENTRY_COUNT), baseSeq + 1, (seq, entry) -> {
            carets.values().removeIf(caret -> entry.timeMillis() - caret.timeMillis() > MAX_PAUSE_MILLIS);
            if (seq > baseSeq || (carets.isEmpty() && !users.contains(entry.user()))) {
                return true;
            }
            Delta delta = DeltaCodec.decode(entry.delta());
            meter.addCost((long) entry.delta().length + carets.size());
            carets.replaceAll((client, caret) -> new Caret(
                    delta.transformPosition(caret.runStart(), caret.runStart() == caret.index()),
                    delta.transformPosition(caret.index(), true),
                    caret.followsDeletion(),
                    caret.timeMillis()));
            List<TextChange> changes = TextChange.listChanges(delta);
            if (users.contains(entry.user()) && changes.size() == 1) {
                TextChange change = changes.get(0);
                var client = new ClientKey(entry.user(), entry.clientId());
                Caret previous = carets.remove(client);
                int runStart =
                        previous != null && (previous.index() == change.start() || previous.index() == change.end())
                                ? Math.min(previous.runStart(), change.start())
                                : change.start();
                carets.put(
                        client,
                        new Caret(
                                runStart,
                                change.start() + change.text().length(),
                                change.text().isEmpty(),
                                entry.timeMillis()));
            }
            return true;
        });
    }

    /** Returns whether the character at {@code index} was just typed. */
    boolean isInRun(int index) {
        return carets.values().stream().anyMatch(caret -> caret.runStart() <= index && index < caret.index());
    }

    /** Returns the start of the typed runs that end at {@code index}, or {@code index}. */
    int skipRunsBefore(int index) {
        return carets.values().stream()
                .filter(caret -> caret.runStart() < index && caret.index() == index)
                .findFirst()
                .map(caret -> skipRunsBefore(caret.runStart()))
                .orElse(index);
    }

    /** Returns the end of the typed runs that start at {@code index}, or {@code index}. */
    int skipRunsAfter(int index) {
        return carets.values().stream()
                .filter(caret -> caret.runStart() == index && caret.index() > index)
                .findFirst()
                .map(caret -> skipRunsAfter(caret.index()))
                .orElse(index);
    }

    /**
     * Returns the start of the run whose last keys {@code part} deletes, or -1 if it is no such correction by the run's own
     * side. A longer deletion than one key must be beside another typist's run, because that typist then relies on none of it.
     */
    int findCorrectedRunStart(TextChange part, boolean isMine) {
        return carets.entrySet().stream()
                .filter(entry -> entry.getKey().equals(batchClient) == isMine)
                .map(Map.Entry::getValue)
                .filter(caret -> !part.isInsert() && caret.runStart() <= part.start() && part.end() == caret.index())
                .filter(caret -> part.end() - part.start() == 1
                        || skipRunsBefore(caret.runStart()) < caret.runStart()
                        || skipRunsAfter(caret.index()) > caret.index())
                .mapToInt(Caret::runStart)
                .findFirst()
                .orElse(-1);
    }

    /** Returns the index in the base at which {@code side} continues a word of {@code user} in {@code passage}, or -1. */
    int findUnfinishedIndex(DocumentText base, Passage passage, Side side, String user) {
        Caret caret = carets.entrySet().stream()
                .filter(entry -> entry.getKey().user().equals(user))
                .map(Map.Entry::getValue)
                .reduce((earlier, later) -> later)
                .orElse(null);
        if (caret == null || caret.index() == 0 || Character.isWhitespace(base.charAt(caret.index() - 1))) {
            return -1;
        }
        int index = caret.index();
        boolean isContinued = passage.listParts(side).stream()
                .anyMatch(part -> caret.followsDeletion()
                        ? part.end() == index
                        : part.isInsert()
                                && part.start() == index
                                && !Character.isWhitespace(part.text().charAt(0)));
        return isContinued ? index : -1;
    }
}
