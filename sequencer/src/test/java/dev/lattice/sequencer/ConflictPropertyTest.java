package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.conflict.EditLog;
import dev.lattice.conflict.LoggedEdit;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.ConflictFixture.Channel;
import dev.lattice.store.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The owner skips checks, omits declarations, stores its state lazily and fails over. None of that may change a conflict. */
class ConflictPropertyTest {
    private static final int EDIT_COUNT = 150;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("lattice.conflictSeeds", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void listsWhatOneDetectorFindsInEveryDeclaration(long seed) {
        var random = new SplittableRandom(seed);
        var fixture = new ConflictFixture(
                seed, Channel.DECLARED_STREAM, "The Seller shall pay 250 now.\n".repeat(1 << random.nextInt(2, 9)));
        var log = new CompleteLog(Document.fromText(fixture.readText(1) + "\n"));
        ConflictDetector reference = ConflictDetector.create(log, 1);
        long[] ownSeqs = {1, 1, 1};
        int[] carets = IntStream.range(0, ownSeqs.length)
                .map(index -> random.nextInt(log.versions.get(0).getLength()))
                .toArray();
        Map<Long, Address> cutsByUser = new HashMap<>();

        for (int count = 0; count < EDIT_COUNT; count++) {
            int user = random.nextInt(ownSeqs.length);
            long baseSeq = Math.max(ownSeqs[user], fixture.getSeq() - random.nextInt(random.nextInt(10) == 0 ? 40 : 3));
            Document base = log.readContent(baseSeq);
            carets[user] = random.nextInt(8) == 0
                    ? random.nextInt(base.getLength())
                    : Math.min(carets[user], base.getLength() - 1);
            int index = carets[user];
            int length = Math.min(random.nextInt(random.nextInt(10) == 0 ? 40 : 3), base.getLength() - 1 - index);
            Address cut = random.nextInt(12) == 0 ? cutsByUser.remove((long) user) : null;
            String text = cut != null
                    ? log.readContent(cut.seq()).getText(cut.index(), cut.index() + cut.length())
                    : List.of("", "a", "7", " ", "\n", "not ", "x".repeat(70)).get(random.nextInt(7));
            Delta edit = cut == null && random.nextInt(30) == 0
                    ? Delta.builder()
                            .retain(index)
                            .retain(
                                    base.getText(index, index + length).contains("\n") ? 0 : length,
                                    Attributes.of("bold", true))
                            .build()
                    : ConflictFixture.createReplacement(index, length, text);
            if (edit.getLengthChange() < -3 && text.isEmpty()) {
                cutsByUser.put((long) user, Address.inVersion(baseSeq, index, length));
            }
            carets[user] += text.length();
            Declaration declaration = Declaration.createPlain(baseSeq, Math.max(1, baseSeq - random.nextInt(5)), null)
                    .withReferences(
                            cut == null
                                    ? References.NONE
                                    : References.fromSources(List.of(new Declaration.Source(0, false, cut))));

            long seq = fixture.getSeq() + 1;
            fixture.submitBytes("user-" + user, baseSeq, edit, new byte[0], declaration.encode());
            assertThat(fixture.node.simulation.runUntil(() -> fixture.getSeq() >= seq, Duration.ofSeconds(5)))
                    .isTrue();
            ownSeqs[user] = seq;
            if (cut != null) {
                // A repair may follow.
                fixture.listConflicts("");
            }
            log.addEntries(fixture.log.listRecords(), seq, edit, declaration);
            fixture.node.runForMillis(random.nextInt(20) == 0 ? 12_000 : random.nextInt(100));
            if (random.nextInt(25) == 0) {
                fixture.failOver();
            }
            if (random.nextInt(15) == 0 || count == EDIT_COUNT - 1) {
                reference.advanceTo(log, fixture.getSeq());
                assertThat(describeConflicts(fixture.listConflicts("").stream()))
                        .as("seq=%d", fixture.getSeq())
                        .isEqualTo(describeConflicts(
                                reference.listConflicts().stream().map(conflict -> conflict.toConflict())));
            }
        }
    }

    private static List<String> describeConflicts(Stream<Conflict> conflicts) {
        return conflicts
                .map(conflict -> "%d [%d, %d)".formatted(conflict.id(), conflict.start(), conflict.end()))
                .toList();
    }

    /** Has every declaration as its client sent it. */
    private static final class CompleteLog implements EditLog {
        final List<Document> versions = new ArrayList<>();
        private final List<LoggedEdit> edits = new ArrayList<>();

        CompleteLog(Document content) {
            versions.add(content);
        }

        void addEntries(List<LogRecord> records, long declaredSeq, Delta submitted, Declaration declaration) {
            for (LogRecord record : records) {
                if (record instanceof LogRecord.Edit edit && edit.seq() > versions.size()) {
                    Entry entry = Entry.readFrom(new ByteReader(edit.entry()));
                    Delta logged = DeltaCodec.decode(entry.delta());
                    edits.add(LoggedEdit.fromEntry(
                            edit.seq(),
                            entry,
                            edit.seq() == declaredSeq
                                    ? declaration.toLogged(submitted, logged, false, ReadableVersions.ALL)
                                    : edit.provenance().decodeDeclaration()));
                    Document content = readContent(versions.size());
                    content.apply(logged);
                    versions.add(content);
                }
            }
        }

        @Override
        public Document readContent(long seq) {
            return versions.get((int) seq - 1).createSnapshot();
        }

        @Override
        public void visitEdits(long afterSeq, long lastSeq, Predicate<LoggedEdit> visitor) {
            for (long seq = afterSeq + 1; seq <= lastSeq; seq++) {
                if (!visitor.test(edits.get((int) seq - 2))) {
                    return;
                }
            }
        }
    }
}
