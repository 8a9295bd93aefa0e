package dev.lattice.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.protocol.history.Passage;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.store.DocumentReader;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionComparisonTest {
    private static final List<Attributes> FORMATS = List.of(
            Attributes.NONE,
            Attributes.of("bold", true),
            Attributes.of("link", "https://example.com").with("italic", true));

    /** Every inserted character is unique, so the oracle needs no positions. */
    private final Map<Character, String> inserters = new HashMap<>();

    private final Map<Character, String> deleters = new HashMap<>();
    private final KeyValueStore store = new SimulatedDisk(new Simulation(1)).getStore();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void redlineAndRestoreMatchPerCharacterOracle(long seed) {
        var random = new SplittableRandom(seed);
        Document content = Document.fromText(createText("creator", 50) + "\n");
        var history = new StoredHistory(store, content.toDelta());
        List<Document> versions = new ArrayList<>(List.of(content.createSnapshot()));
        while (versions.size() < 1500) {
            String user = "user-" + random.nextInt(4);
            Delta edit = createRandomEdit(random, content, user);
            content.apply(edit);
            history.addEdit(user, 1, edit);
            versions.add(content.createSnapshot());
        }
        DocumentReader reader = history.createReader();

        for (int round = 0; round < 40; round++) {
            int fromIndex = random.nextInt(versions.size());
            int toIndex = Math.min(versions.size() - 1, fromIndex + random.nextInt(1 << random.nextInt(12)));
            var comparison = StoredHistory.compareVersions(reader, fromIndex + 1, toIndex + 1);

            assertRedlineMatches(comparison, versions.get(fromIndex), versions.get(toIndex));
            assertRestores(comparison, versions.get(fromIndex), versions.get(toIndex));
        }
    }

    @Test
    void rebuildsLoggedReplacementWhenChangesExceedComponentLimit() {
        Document earlier = Document.fromText("ab".repeat(120_000) + "\n");
        Document later = earlier.createSnapshot();
        var history = new StoredHistory(store, earlier.toDelta());
        for (int startIndex : new int[] {120_000, 0}) {
            DeltaBuilder builder = Delta.builder().retain(startIndex);
            IntStream.range(0, 60_000).forEach(index -> builder.retain(1).delete(1));
            Delta edit = builder.retain(1, startIndex == 0 ? Attributes.NONE : Attributes.of("block", "h1"))
                    .build();
            later.apply(edit);
            history.addEdit("user", 1, edit);
        }

        VersionComparison comparison = StoredHistory.compareVersions(history.createReader(), 1, 3);
        var restore = new RestoringEdit(earlier, later, comparison.getMeter());
        later.apply(restore.invertChanges(comparison.composeEdits()));
        assertThat(later.toDelta()).isEqualTo(earlier.toDelta());
    }

    private static void assertRestores(VersionComparison comparison, Document earlier, Document later) {
        Document restored = later.createSnapshot();
        restored.apply(RestoringEdit.createEdit(comparison));
        assertThat(restored.toDelta()).isEqualTo(earlier.toDelta());
    }

    private void assertRedlineMatches(VersionComparison comparison, Document earlier, Document later) {
        String earlierText = earlier.getText();
        String laterText = later.getText();
        var actualEarlierText = new StringBuilder();
        DeltaBuilder actualLater = Delta.builder();
        for (Passage passage :
                Passage.decodeAll(RedlineWriter.encodePassages(comparison, 1).orElseThrow())) {
            String text = passage.content().getInsertedText();
            text.chars().forEach(unit -> {
                switch (passage.type()) {
                    case INSERTED -> assertThat(passage.user()).isEqualTo(inserters.get((char) unit));
                    case DELETED -> assertThat(passage.user()).isEqualTo(deleters.get((char) unit));
                    case FORMATTED -> assertThat(passage.user()).startsWith("user-");
                    case UNCHANGED -> assertThat(passage.user()).isEmpty();
                }
                assertThat(earlierText.indexOf(unit) < 0).isEqualTo(passage.type() == Passage.Type.INSERTED);
                assertThat(laterText.indexOf(unit) < 0).isEqualTo(passage.type() == Passage.Type.DELETED);
            });
            if (passage.type() != Passage.Type.INSERTED) {
                actualEarlierText.append(text);
            }
            if (passage.type() != Passage.Type.DELETED) {
                passage.content().getComponents().forEach(actualLater::append);
            }
        }
        assertThat(actualEarlierText).hasToString(earlierText);
        assertThat(actualLater.build()).isEqualTo(later.toDelta());
    }

    private Delta createRandomEdit(SplittableRandom random, Document content, String user) {
        DeltaBuilder edit = Delta.builder();
        int index = 0;
        for (int count = random.nextInt(4); count > 0; count--) {
            int startIndex = random.nextInt(index, content.getLength());
            int length = Math.min(random.nextInt(5), content.getLength() - 1 - startIndex);
            edit.retain(startIndex - index);
            index = startIndex + length;
            switch (random.nextInt(4)) {
                case 0 -> edit.retain(length, Attributes.of("bold", random.nextBoolean() ? true : null));
                case 1 -> {
                    content.getText(startIndex, index).chars().forEach(unit -> deleters.put((char) unit, user));
                    edit.delete(length);
                }
                default ->
                    edit.insert(createText(user, random.nextInt(3)), FORMATS.get(random.nextInt(FORMATS.size())))
                            .retain(length);
            }
        }
        return edit.build();
    }

    private String createText(String user, int length) {
        var text = new StringBuilder();
        while (text.length() < length) {
            // None of these ideographs is a numeral, so each is a word.
            char unit = (char) ('㐀' + inserters.size());
            inserters.put(unit, user);
            text.append(unit);
        }
        return text.toString();
    }
}
