package dev.lattice.loadgen.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.loadgen.workload.RunPlan.DocumentShare;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadTest {
    @Test
    void buildsEveryBuiltInWorkloadAtAnyScale() {
        for (String name : WorkloadBuilder.BUILT_IN_NAMES) {
            for (double scale : new double[] {0.001, 1, 5}) {
                assertThat(new WorkloadBuilder(name).applyScale(scale).build().name())
                        .isEqualTo(name);
            }
        }
    }

    @Test
    void dividesPeakAmongGeneratorsSoThatEveryTypistHasALocalReceiver() {
        for (int generatorCount : new int[] {1, 7, 900}) {
            var plan = new RunPlan(new WorkloadBuilder("peak").build(), 1, "run", generatorCount);
            List<DocumentShare> shares = IntStream.range(0, generatorCount)
                    .mapToObj(plan::listDocumentShares)
                    .flatMap(List::stream)
                    .toList();

            assertThat(IntStream.range(0, generatorCount)
                                    .map(plan::countIdleConnections)
                                    .sum()
                            + shares.stream()
                                    .mapToInt(DocumentShare::countClients)
                                    .sum())
                    .isEqualTo(400_000)
                    .isEqualTo(plan.workload().countConnections());
            assertThat(shares.stream()
                            .mapToDouble(
                                    share -> share.typists() * share.group().keysPerSecond())
                            .sum())
                    .isBetween(60_000.0, 60_100.0);
            assertThat(shares).allMatch(share -> share.typists() >= 1 && share.countClients() >= 2);
            assertThat(shares.stream().filter(share -> share.documentId().equals("hot-run-0")))
                    .hasSize(Math.min(generatorCount, 30));
        }
    }

    @Test
    void drawsPeakShapesOverTheWholeRangeAtConstantLoad() {
        List<Workload> shapes = IntStream.range(0, 200)
                .mapToObj(seed -> new WorkloadBuilder("peak").drawShape(seed).build())
                .toList();

        for (Workload shape : shapes) {
            assertThat(shape.countConnections()).isEqualTo(400_000);
            assertThat(shape.groups().stream()
                            .mapToDouble(group -> group.countAllTypists() * group.keysPerSecond())
                            .sum())
                    .isBetween(59_800.0, 60_300.0);
        }
        IntSummaryStatistics documentCounts = shapes.stream()
                .mapToInt(shape -> shape.groups().stream()
                        .mapToInt(DocumentGroup::documents)
                        .sum())
                .summaryStatistics();
        assertThat(documentCounts.getMin()).isBetween(3_800, 6_000);
        assertThat(documentCounts.getMax()).isBetween(45_000, 61_000);
        DocumentGroup small = shapes.get(0).groups().get(2);
        assertThat(IntStream.range(0, small.documents()))
                .anyMatch(index -> small.countTypists(index) + small.countReaders(index) == 1);
    }

    @Test
    void keepsOverriddenFieldOutOfTheDraw() {
        Workload workload = new WorkloadBuilder("peak")
                .setField("groups.1.keysPerSecond", "2")
                .drawShape(1)
                .build();

        assertThat(workload.groups().get(1))
                .extracting(DocumentGroup::keysPerSecond, DocumentGroup::documents)
                .containsExactly(2.0, 244);
    }

    @Test
    void appliesScaleAndOverrides() {
        Workload workload = new WorkloadBuilder("hot-room")
                .applyScale(2)
                .setField("groups.0.documentId", "42")
                .setField("groups.0.characters", "1000")
                .build();

        assertThat(workload.groups().get(0))
                .extracting(DocumentGroup::typists, DocumentGroup::documentId, DocumentGroup::characters)
                .containsExactly(600, "42", 1000);
    }

    @Test
    void rejectsCountThatIsNotAnInteger() {
        for (String count : List.of("2.5", "\"n/a\"")) {
            assertThatThrownBy(() -> new WorkloadBuilder("hot-room")
                            .setField("groups.0.slowReaders", count)
                            .applyScale(1))
                    .hasMessageContaining("slowReaders=" + count);
            assertThatThrownBy(() -> new WorkloadBuilder("hot-room")
                            .setField("groups.0.characters", count)
                            .build())
                    .hasMessageContaining("at groups.0.characters");
        }
    }

    @Test
    void namesTheCauseOfBadInput(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("typo.json"), "{\"groups\": [{\"typist\": 3}]}");

        assertThatThrownBy(() -> new WorkloadBuilder(file.toString()).build()).hasMessageContaining("\"typist\"");
        assertThatThrownBy(() -> new WorkloadBuilder("hot-rom")).hasMessageContaining("hot-room");
        assertThatThrownBy(() -> new WorkloadBuilder("peak").setField("idle.count", "1"))
                .hasMessageContaining("idle.count");
        assertThatThrownBy(() -> new WorkloadBuilder("peak")
                        .setField("groups.1.typists", "-1")
                        .build())
                .hasMessageContaining("typists=-1");
        assertThatThrownBy(() -> new WorkloadBuilder("faults")
                        .setField("durationSeconds", "30")
                        .build())
                .hasMessageContaining("atSecond");
    }
}
