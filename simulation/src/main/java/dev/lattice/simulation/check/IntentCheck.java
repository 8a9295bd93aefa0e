package dev.lattice.simulation.check;

import dev.lattice.ot.Schema;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Checks a document's final text against its authors' intents. It uses no transformation, so it also tests that. */
final class IntentCheck {
    private IntentCheck() {}

    /** Requires each unique character that was inserted and not deleted to appear once, in the order that authors saw. */
    static void checkText(String documentId, String text, List<EditIntent> intents) {
        var expectedCodePoints = new HashSet<Integer>();
        intents.forEach(intent -> streamUniqueCodePoints(intent.insertedText()).forEach(expectedCodePoints::add));
        intents.forEach(intent -> streamUniqueCodePoints(intent.deletedText()).forEach(expectedCodePoints::remove));

        var indexes = new HashMap<Integer, Integer>();
        for (int codePoint : streamUniqueCodePoints(text).toArray()) {
            if (!expectedCodePoints.remove(codePoint)) {
                throw createViolation(documentId, codePoint, "is duplicated, was deleted or was never saved");
            }
            indexes.put(codePoint, indexes.size());
        }
        if (!expectedCodePoints.isEmpty()) {
            throw createViolation(documentId, Collections.min(expectedCodePoints), "is lost");
        }
        for (EditIntent intent : intents) {
            int previousIndex = -1;
            for (int codePoint : intent.contextText()
                    .codePoints()
                    .filter(indexes::containsKey)
                    .toArray()) {
                int index = Objects.requireNonNull(indexes.get(codePoint));
                if (index < previousIndex) {
                    throw createViolation(documentId, codePoint, "is out of order");
                }
                previousIndex = index;
            }
        }
    }

    private static IntStream streamUniqueCodePoints(String text) {
        return text.codePoints()
                .filter(codePoint ->
                        codePoint >= EditIntent.FIRST_UNIQUE_CODE_POINT && codePoint != Schema.OBJECT_CHARACTER);
    }

    private static AssertionError createViolation(String documentId, int codePoint, String problem) {
        return new AssertionError("codePoint=%x of document=%s %s".formatted(codePoint, documentId, problem));
    }
}
