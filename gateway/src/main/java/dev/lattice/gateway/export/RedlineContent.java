package dev.lattice.gateway.export;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.ContentReader;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.SuggestionMark.Kind;
import dev.lattice.ot.SuggestionTracker;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.history.Passage;

/** Turns a redline into a content whose suggestions are its changes, so that it can be exported like any other. */
public final class RedlineContent {
    private RedlineContent() {}

    /** The open suggestions of the later version stay. {@code earlier} is read only for formatted passages. */
    public static Delta createContent(ByteChunks encodedPassages, ContentReader earlier) {
        DeltaBuilder content = Delta.builder();
        int earlierIndex = 0;
        int passageCount = 0;
        for (Passage.Encoded passage : Passage.readEncoded(encodedPassages)) {
            var tracker = new SuggestionTracker("redline-" + ++passageCount, passage.user());
            for (Component run : passage.content()) {
                switch (passage.type()) {
                    case UNCHANGED -> content.append(run);
                    case INSERTED -> appendInserted(content, run, tracker);
                    case DELETED ->
                        content.insert(
                                run.text(), addMark(run.attributes().without("template"), Kind.DELETION, tracker));
                    case FORMATTED -> {
                        for (Component previous : earlier.getSlice(earlierIndex, earlierIndex + run.length())
                                .getComponents()) {
                            content.insert(
                                    previous.text(), markFormats(previous.attributes(), run.attributes(), tracker));
                        }
                    }
                }
                earlierIndex += passage.type() == Passage.Type.INSERTED ? 0 : run.length();
            }
        }
        return content.build();
    }

    /** Text that the earlier version lacks, and whose deletion is suggested, is in neither reading. */
    private static void appendInserted(DeltaBuilder content, Component run, SuggestionTracker tracker) {
        if (!SuggestionMark.isDeleted(run.attributes())) {
            content.insert(run.text(), addMark(run.attributes(), Kind.INSERTION, tracker));
        }
    }

    private static Attributes addMark(Attributes attributes, Kind kind, SuggestionTracker tracker) {
        return SuggestionMark.findMark(attributes, kind) != null
                ? attributes
                : new SuggestionMark(kind, tracker.id(), tracker.author()).addTo(attributes);
    }

    private static Attributes markFormats(Attributes earlier, Attributes later, SuggestionTracker tracker) {
        Attributes previous = SuggestionMark.removeMarks(earlier);
        Attributes change = tracker.trackFormat(previous, previous.computeChange(SuggestionMark.removeMarks(later)));
        SuggestionMark mark = SuggestionMark.findMark(change, Kind.FORMAT);
        return mark == null || SuggestionMark.findMark(later, Kind.FORMAT) != null ? later : mark.addTo(later);
    }
}
