package dev.lattice.loadgen.check;

import dev.lattice.loadgen.check.DocumentReader.StoredContent;
import dev.lattice.loadgen.check.DocumentReader.StoredEdit;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.typing.KeystrokeSource;
import dev.lattice.loadgen.typing.TypingModel;
import dev.lattice.loadgen.typing.TypingModel.TypedEdit;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.loadgen.workload.WorkloadBuilder;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A correct history of three typists who take turns, with a log and content that a test may then corrupt. */
final class EditingSession implements DocumentReader {
    static final String DOCUMENT_ID = "contract";
    static final String USER_PREFIX = "run-";
    private static final int TYPIST_COUNT = 3;

    final List<Entry> log = new ArrayList<>();
    final List<TypingRecord> typists = new ArrayList<>();
    final List<ClientHistory> clients = new ArrayList<>();
    final Document document;

    private long clientSeq;
    private Delta edit = Delta.EMPTY;

    EditingSession(long seed, int editCount) {
        var random = new SplittableRandom(seed);
        document = Document.fromText("The Seller shall pay the Purchaser.\n");
        log.add(new Entry("admin", "", 0, 0, DeltaCodec.encode(document.toDelta())));
        DocumentGroup group = new WorkloadBuilder("hot-room").build().groups().get(0);
        var models = new ArrayList<TypingModel>();
        var sources = new ArrayList<KeystrokeSource>();
        for (int index = 0; index < TYPIST_COUNT; index++) {
            typists.add(new TypingRecord(USER_PREFIX + index));
            sources.add(new KeystrokeSource(random, group, typists.get(index)));
            models.add(new TypingModel(random, document.toDelta(), null));
        }
        for (int editIndex = 0; editIndex < editCount; editIndex++) {
            TypingModel author = models.get(random.nextInt(TYPIST_COUNT));
            TypingRecord typist = typists.get(models.indexOf(author));
            clientSeq = typist.countEdits() + 1L;
            edit = Delta.EMPTY;
            do {
                TypedEdit typed =
                        author.typeKey(sources.get(models.indexOf(author)).drawKeystroke(0));
                typist.submitKeystroke(
                        () -> composeEdit(typed.delta()),
                        new TypingRecord.Edit(
                                new long[1], typed.delta().getInsertedText(), typed.deletedText(), log.size()));
            } while (random.nextInt(3) == 0);
            document.apply(edit);
            log.add(new Entry(typist.getUser(), typist.getUser(), clientSeq, 0, DeltaCodec.encode(edit)));
            typist.addAcknowledgement(log.size());
            for (TypingModel model : models) {
                if (model != author) {
                    model.handleRemoteEdit(edit);
                }
            }
        }
        addClient(log, document.toDelta());
    }

    private long composeEdit(Delta keystroke) {
        edit = edit.compose(keystroke);
        return clientSeq;
    }

    /** Adds a client that opened the new document, applied the rest of {@code entries} and ended with {@code copy}. */
    void addClient(List<Entry> entries, Delta copy) {
        var stream = new StreamRecord(1);
        entries.subList(1, entries.size()).forEach(entry -> stream.addEntry(new ByteReader(entry.toBytes())));
        clients.add(new ClientHistory("reader", List.of(stream), true, OptionalLong.of(Digests.digestContent(copy))));
    }

    DocumentDigest checkTypists(List<TypingRecord> localTypists, Violations violations) {
        var history = new DocumentHistory(DOCUMENT_ID, clients, localTypists, false);
        return new DocumentChecker(history, this, USER_PREFIX, violations, new Measurements())
                .checkDocument()
                .orElseThrow();
    }

    Set<Check> findFailedChecks() {
        var violations = new Violations();
        DocumentDigest.checkAgreement(List.of(checkTypists(typists, violations)), violations);
        return violations.getFailures().keySet();
    }

    @Override
    public List<StoredEdit> readEdits(String documentId, long afterSeq) {
        return IntStream.range((int) afterSeq, log.size())
                .limit(100)
                .mapToObj(index -> new StoredEdit(index + 1, log.get(index)))
                .toList();
    }

    @Override
    public StoredContent readContent(String documentId) {
        return new StoredContent(log.size(), document.toDelta());
    }
}
