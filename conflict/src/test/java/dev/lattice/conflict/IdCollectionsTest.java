package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdCollectionsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void ropeEqualsAListAfterEachEdit() {
        List<Long> expected = new ArrayList<>(LongStream.range(0, 300).boxed().toList());
        IdRope rope = IdRope.fromRun(0, 300);
        for (int step = 0; step < 3000; step++) {
            int index = random.nextInt(expected.size());
            int deleteCount = Math.min(expected.size() - 1 - index, random.nextInt(step % 100 == 0 ? 300 : 6));
            IdList inserted = drawIds();
            rope = rope.applyDelta(
                    Delta.builder()
                            .retain(index)
                            .insert("x".repeat(inserted.getLength()))
                            .delete(deleteCount)
                            .build(),
                    inserted);
            expected.subList(index, index + deleteCount).clear();
            expected.addAll(index, toList(inserted));
            int start = Math.max(0, index - 40);

            assertThat(rope.getLength()).isEqualTo(expected.size());
            assertThat(toList(rope.slice(index - 40, index + 40)))
                    .isEqualTo(expected.subList(start, Math.min(expected.size(), index + 40)));
        }
        assertThat(toList(rope.slice(0, Integer.MAX_VALUE))).isEqualTo(expected);
    }

    @Test
    void deepRopeKeepsItsEarlierVersionsThroughLongDeletions() {
        List<Long> expected = new ArrayList<>(List.of(0L));
        IdRope rope = IdRope.fromRun(0, 1);
        for (int step = 1; step <= 30_000; step++) {
            int index = random.nextInt(expected.size());
            rope = rope.applyDelta(Delta.insertAt(index, "x"), IdList.fromRun(2L * step, 1));
            expected.add(index, 2L * step);
            if (step % 2000 == 0) {
                IdRope earlier = rope;
                List<Long> earlierIds = List.copyOf(expected);
                int deleteCount = 1 + random.nextInt(expected.size() - 1 - index);
                rope = rope.applyDelta(Delta.deleteAt(index, deleteCount), IdList.EMPTY);
                expected.subList(index, index + deleteCount).clear();

                assertThat(toList(rope.slice(0, Integer.MAX_VALUE))).isEqualTo(expected);
                assertThat(toList(earlier.slice(0, Integer.MAX_VALUE))).isEqualTo(earlierIds);
            }
        }
    }

    @Test
    void listSelectsIdsInItsOwnOrder() {
        for (int step = 0; step < 3000; step++) {
            IdList ids = drawIds();
            IdList other = drawIds();
            List<Long> members = toList(other);

            assertThat(toList(ids.intersect(other)))
                    .isEqualTo(toList(ids).stream().filter(members::contains).toList());
            assertThat(toList(ids.subtract(other)))
                    .isEqualTo(toList(ids).stream()
                            .filter(id -> !members.contains(id))
                            .toList());
            assertThat(other.contains(20)).isEqualTo(members.contains(20L));
            assertThat(other.indexOf(20)).isEqualTo(members.indexOf(20L));
        }
    }

    @Test
    void mapEqualsAMapOfSingleIdsAfterEachUpdate() {
        Map<Long, Integer> expected = new HashMap<>();
        var map = new IdMap<Integer>(new WorkCounter());
        for (int step = 0; step < 3000; step++) {
            IdList ids = drawIds();
            Integer value = random.nextInt(3) == 0 ? null : step;
            map.updateRuns(ids, (startId, endId, old) -> value);
            toList(ids).forEach(id -> expected.compute(id, (key, old) -> value));
            Map<Long, Integer> actual = new HashMap<>();
            map.visitRuns(
                    IdList.fromRun(0, 50),
                    (startId, endId, runValue) ->
                            LongStream.range(startId, endId).forEach(id -> actual.compute(id, (key, old) -> runValue)));

            assertThat(actual).isEqualTo(expected);
        }
    }

    @Test
    void mapOfManyEntriesAndLongInsertsEqualsAMapOfSingleIds() {
        TreeMap<Long, Integer> expected = new TreeMap<>();
        var map = new IdMap<Integer>(new WorkCounter());
        for (int step = 0; step < 20_000; step++) {
            boolean isLongInsert = random.nextBoolean();
            long startId = isLongInsert
                    ? Window.createId(5000, random.nextInt(3000))
                    : Window.createId(5001 + random.nextInt(-step / 5 - 1, step / 5 + 1), random.nextInt(8) / 7);
            IdList ids = IdList.fromRun(startId, 1 + random.nextInt(!isLongInsert ? 2 : step % 500 == 0 ? 1000 : 4));
            Integer value = random.nextInt(3) == 0 ? null : step;
            assertThat(map.hasValue(ids, any -> true))
                    .isEqualTo(toList(ids).stream().anyMatch(expected::containsKey));
            assertThat(map.get(startId)).isEqualTo(expected.get(startId));
            map.updateRuns(ids, (start, end, old) -> value);
            toList(ids).forEach(id -> expected.compute(id, (key, old) -> value));
        }
        Map<Long, Integer> actual = new LinkedHashMap<>();
        int[] runCount = {0};
        map.visitAll((startId, endId, value) -> {
            runCount[0]++;
            LongStream.range(startId, endId).forEach(id -> actual.put(id, value));
        });

        assertThat(List.copyOf(actual.entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
        assertThat(map.getRunCount()).isEqualTo(runCount[0]);
    }

    private IdList drawIds() {
        var ids = new IdList.Builder();
        random.longs(random.nextInt(5), 0, 40).forEach(startId -> ids.addRun(startId, startId + random.nextInt(6)));
        return ids.build();
    }

    private static List<Long> toList(IdList ids) {
        return Arrays.stream(ids.toArray()).boxed().toList();
    }
}
