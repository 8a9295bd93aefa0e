package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.Job;
import dev.lattice.store.ClientKey;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.PendingCheck;
import dev.lattice.store.StoredDocument;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A log in memory, and the client of user "me", which made its edits on one base. */
final class BatchScenario {
    /** {@code [old>new]} replaces text. */
    private static final Pattern CHANGE = Pattern.compile("\\[([^>]*)>([^]]*)]");

    private static final String DOCUMENT_ID = "contract";

    final List<Document> versions = new ArrayList<>();
    final Document mine;
    final List<Original.Edit> originalEdits = new ArrayList<>();
    private final List<LogRecord> records = new ArrayList<>();
    private final List<Delta> pendingEdits = new ArrayList<>();
    private int loggedCount;
    private long timeMillis;
    private int baseSeq = 1;

    BatchScenario(String text) {
        versions.add(Document.fromText(text));
        mine = Document.fromText(text);
        records.add(new LogRecord.Creation(DOCUMENT_ID, 1, encodeEntry("creator", 1, Delta.insertAt(0, text))));
    }

    /** Logs {@code theirs} and then {@code mine}, which mark their changes to one base. */
    static BatchScenario mergeEdits(String theirs, String mine) {
        var scenario = new BatchScenario(CHANGE.matcher(mine).replaceAll("$1"));
        scenario.addLocalEdit(parseEdit(mine));
        scenario.logRemoteEdit("them", parseEdit(theirs));
        scenario.logLocalEdit();
        return scenario;
    }

    static Delta parseEdit(String markedText) {
        var edit = Delta.builder();
        int index = 0;
        for (Matcher change = CHANGE.matcher(markedText); change.find(); index = change.end()) {
            edit.retain(change.start() - index)
                    .insert(change.group(2))
                    .delete(change.group(1).length());
        }
        return edit.build();
    }

    static List<String> listWordings(Conflict conflict) {
        return conflict.wordings().stream()
                .map(wording -> wording.user() + ":"
                        + DeltaCodec.decode(wording.content()).getInsertedText())
                .toList();
    }

    Document getHead() {
        return versions.get(versions.size() - 1);
    }

    void advanceClock(long millis) {
        timeMillis += millis;
    }

    boolean hasPendingEdit() {
        return !pendingEdits.isEmpty();
    }

    /** Logs an edit that the client has seen. Call it before {@link #addLocalEdit}. */
    void logBaseEdit(String user, Delta edit) {
        appendEntry(user, 0, edit);
        mine.apply(edit);
        baseSeq++;
    }

    /** Call it before any entry is logged after the base. */
    void addLocalEdit(Delta edit) {
        mine.apply(edit);
        pendingEdits.add(edit);
        originalEdits.add(Original.Edit.fromDelta(false, edit));
    }

    /** User "me" makes it from another client. */
    void logRemoteEdit(String user, Delta edit) {
        appendEntry(user, user.equals("me") ? 0 : 1, edit);
        Delta change = edit;
        for (int index = 0; index < pendingEdits.size(); index++) {
            Delta pending = pendingEdits.get(index);
            pendingEdits.set(index, change.transformSubmitted(pending, false));
            change = pending.transformLogged(change, false);
        }
    }

    void logReadAccess(String user, long firstReadableSeq) {
        records.add(new LogRecord.ReadAccess(DOCUMENT_ID, versions.size() + 1, user, firstReadableSeq));
    }

    void logLocalEdit() {
        appendEntry("me", ++loggedCount, pendingEdits.remove(0));
    }

    DocumentReader createReader() {
        return new DocumentReader(
                new StoredDocument(DOCUMENT_ID, value -> () -> value), 0, DOCUMENT_ID, List.copyOf(records));
    }

    PendingCheck createCheck(byte[] originals) {
        return new PendingCheck(versions.size(), new ClientKey("me", "me"), new Originals(originals, 1));
    }

    byte[] encodeOriginal() {
        return new Original(baseSeq, 1, originalEdits).toBytes();
    }

    List<StoredMark> findMarks() {
        return findAllMarks().stream().filter(StoredMark::isOpen).toList();
    }

    /** Includes those that await a paste. */
    List<StoredMark> findAllMarks() {
        return new OriginalChecker()
                .checkOriginals(createReader(), createCheck(encodeOriginal()), versions.size(), createMeter())
                .marks();
    }

    static CostMeter createMeter() {
        return new CostMeter(Job.createUnmetered("me"));
    }

    private void appendEntry(String user, long clientSeq, Delta edit) {
        Document next = getHead().createSnapshot();
        next.apply(edit);
        versions.add(next);
        records.add(new LogRecord.Edit(DOCUMENT_ID, versions.size(), encodeEntry(user, clientSeq, edit)));
    }

    private byte[] encodeEntry(String user, long clientSeq, Delta edit) {
        return new Entry(user, clientSeq == 0 ? "other" : user, clientSeq, timeMillis, DeltaCodec.encode(edit))
                .toBytes();
    }
}
