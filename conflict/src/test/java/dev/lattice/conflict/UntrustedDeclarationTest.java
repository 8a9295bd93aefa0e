package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.Dismissal;
import dev.lattice.protocol.Declaration.Range;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UntrustedDeclarationTest {
    private static final String ALPHABET = "ab17 ,\n";

    @Test
    void marksTheSameWhateverTheTextWasThatItsUserMayNotRead() {
        long markedCount = ScheduleTest.listSeeds()
                .filter(seed -> {
                    var schedule = new Schedule(seed);
                    schedule.editors.forEach(editor -> editor.client.isOpaque = false);
                    schedule.runSchedule();
                    SimulatedOwner owner = schedule.owner;
                    Set<Integer> readable = owner.getHead().stream()
                            .map(character -> character.tag().family)
                            .collect(Collectors.toSet());
                    List<String> expected = checkStaleEdits(copyLog(owner, Tagged::value), seed);
                    for (int index = 0; index < ALPHABET.length(); index++) {
                        char value = ALPHABET.charAt(index);
                        MemoryLog log = copyLog(
                                owner,
                                character -> readable.contains(character.tag().family) ? character.value() : value);
                        assertThat(checkStaleEdits(log, seed))
                                .as("seed=%d value='%s'", seed, value)
                                .isEqualTo(expected);
                    }
                    return !expected.isEmpty();
                })
                .count();

        assertThat(markedCount).isGreaterThan(100);
    }

    @Test
    void listsValidConflictsAfterRandomDeclarationsAndOriginals() {
        ScheduleTest.listSeeds().forEach(seed -> {
            var random = new SplittableRandom(seed);
            var log = new MemoryLog(Schedule.drawText(random, 3, 4));
            var detector = Detectors.createDetector(log, Checkpoint.createEmpty(1), 1, 1 + random.nextInt(30), 0);
            for (long seq = 2; seq < 30; seq++) {
                Delta delta = drawEdit(random, log.getLength());
                byte[] outline =
                        OutlineCodec.encode(random.nextBoolean() ? delta : drawEdit(random, log.getLength() + 3));
                outline[random.nextInt(outline.length)] ^= (byte) (random.nextInt(8) == 0 ? random.nextInt(256) : 0);
                long limit = seq + 2;
                var declaration = new Declaration(
                        1 + random.nextLong(limit),
                        1 + random.nextLong(limit),
                        outline,
                        random.nextBoolean(),
                        random.nextBoolean(),
                        random.nextBoolean(),
                        random.nextBoolean(),
                        random.nextLong(limit),
                        random.nextBoolean(),
                        drawReferences(random, limit));
                List<Original> originals = drawList(
                        random,
                        () -> new Original(
                                random.nextLong(limit),
                                random.nextLong(limit),
                                drawList(random, () -> new Original.Edit(false, outline))));
                String clientId = List.of("a", "b", "repair:1", "restore:" + random.nextLong(limit) + ":1")
                        .get(random.nextInt(4));
                log.appendEdit(new LoggedEdit(
                        seq,
                        "user" + random.nextInt(2),
                        clientId,
                        seq,
                        0,
                        delta,
                        declaration,
                        originals,
                        ReadableVersions.startAt(random.nextLong(limit))));
                detector.advanceTo(log, seq);
                ConflictDetector.Repair repair = detector.createRepair();
                assertThat(repair == null ? 0 : repair.delta().getBaseLength())
                        .as("seed=%d", seed)
                        .isLessThan(log.getLength());
                int previousEnd = 0;
                for (OpenConflict conflict : detector.listConflicts()) {
                    assertThat(List.of(previousEnd, conflict.start(), conflict.end(), log.getLength()))
                            .as("seed=%d", seed)
                            .isSorted();
                    previousEnd = conflict.end();
                }
                if (random.nextInt(4) == 0) {
                    detector = Detectors.createDetector(
                            log,
                            Checkpoint.decode(Detectors.exportCheckpoint(detector)),
                            seq,
                            1 + random.nextInt(30),
                            0);
                }
            }
        });
    }

    /** Appends edits of a user who may read only the head, but names earlier versions, and returns what that user then sees. */
    private static List<String> checkStaleEdits(MemoryLog log, long seed) {
        var random = new SplittableRandom(seed);
        long readableSeq = log.getHeadSeq();
        ConflictDetector detector = ConflictDetector.create(log, readableSeq);
        List<String> observations = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            long screenSeq = 1 + random.nextLong(readableSeq);
            Delta outline = drawEdit(random, log.readContent(screenSeq).getLength());
            Delta delta = outline;
            for (long seq = screenSeq + 1; seq <= log.getHeadSeq(); seq++) {
                delta = log.getEdit(seq).delta().transformSubmitted(delta, false);
            }
            Declaration declaration = Declaration.createPlain(screenSeq, 1 + random.nextLong(screenSeq), null)
                    .withReferences(random.nextBoolean() ? References.NONE : drawReferences(random, readableSeq));
            long seq = log.getHeadSeq() + 1;
            log.appendEdit(new LoggedEdit(
                    seq,
                    "guest",
                    "guest" + count,
                    1,
                    0,
                    delta,
                    declaration.toLogged(outline, delta, false, ReadableVersions.startAt(readableSeq)),
                    List.of(),
                    ReadableVersions.ALL));
            detector.advanceTo(log, seq);
            for (OpenConflict conflict : detector.listConflicts()) {
                observations.add("%d [%d, %d) %s %s"
                        .formatted(
                                conflict.id(),
                                conflict.start(),
                                conflict.end(),
                                conflict.users(),
                                conflict.wordings().stream()
                                        .map(wording -> wording.readers().contains("guest")
                                                ? Schedule.readText(wording)
                                                : "hidden")
                                        .toList()));
            }
        }
        return observations;
    }

    /** Returns the log of {@code owner} with other values for its characters. */
    private static MemoryLog copyLog(SimulatedOwner owner, Function<Tagged, Character> getValue) {
        Function<List<Tagged>, String> getText = characters ->
                characters.stream().map(getValue).map(String::valueOf).collect(Collectors.joining());
        var log = new MemoryLog(getText.apply(owner.getVersion(1)));
        for (long seq = 2; seq <= owner.getHeadSeq(); seq++) {
            LoggedEdit edit = owner.log.getEdit(seq);
            DeltaBuilder delta = Delta.builder();
            int index = 0;
            for (Component component : edit.delta().getComponents()) {
                int end = index + (component.isDelete() ? 0 : component.length());
                delta.append(
                        component.isInsert()
                                ? Component.insert(
                                        getText.apply(owner.getVersion(seq).subList(index, end)),
                                        component.attributes())
                                : component);
                index = end;
            }
            log.appendEdit(new LoggedEdit(
                    seq,
                    edit.user(),
                    edit.clientId(),
                    edit.clientSeq(),
                    edit.timeMillis(),
                    delta.build(),
                    edit.declaration(),
                    List.of(),
                    ReadableVersions.ALL));
        }
        return log;
    }

    private static Delta drawEdit(SplittableRandom random, int length) {
        DeltaBuilder delta = Delta.builder();
        for (int remainingLength = length - 1, count = 1 + random.nextInt(2); count > 0; count--) {
            int retainLength = random.nextInt(remainingLength + 1);
            int changeLength = Math.min(remainingLength - retainLength, random.nextInt(5));
            delta.retain(retainLength);
            random.ints(random.nextInt(4), 0, ALPHABET.length())
                    .forEach(index -> delta.insert(ALPHABET.substring(index, index + 1)));
            delta.append(
                    changeLength == 0
                            ? Component.insert("a", Attributes.NONE)
                            : random.nextInt(5) == 0
                                    ? Component.retain(changeLength, Tagged.UNSTRUCK)
                                    : Component.delete(changeLength));
            remainingLength -= retainLength + changeLength;
        }
        return delta.build();
    }

    private static References drawReferences(SplittableRandom random, long seqLimit) {
        Supplier<Address> drawAddress = () -> new Address(
                random.nextLong(seqLimit),
                random.nextInt(4) == 0 ? random.nextLong(seqLimit) : 0,
                "",
                random.nextInt(40),
                random.nextInt(3));
        Supplier<Range> drawRange = () -> new Range(random.nextInt(60), random.nextInt(8));
        return new References(
                drawList(random, () -> new Source(random.nextInt(3), random.nextBoolean(), drawAddress.get())),
                drawList(random, drawAddress),
                drawList(random, drawAddress),
                random.nextInt(4) == 0 ? drawAddress.get() : null,
                drawList(
                        random,
                        () -> new Dismissal(
                                random.nextLong(seqLimit) * 100_000_000, random.nextLong(seqLimit), drawRange.get())),
                random.nextInt(8) == 0 ? List.of(drawRange.get()) : List.of());
    }

    private static <T> List<T> drawList(SplittableRandom random, Supplier<T> drawItem) {
        return Stream.generate(drawItem)
                .limit(Math.max(0, random.nextInt(5) - 2))
                .toList();
    }
}
