package dev.lattice.history;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.history.Passage;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A document and its log. */
final class Draft {
    final Document content;
    final StoredHistory history;
    private boolean declaresEdits;
    private List<Source> nextSources = List.of();

    Draft(String text) {
        content = Document.fromText(text.replace('¶', '\n'));
        history = new StoredHistory(new SimulatedDisk(new Simulation(1)).getStore(), content.toDelta());
    }

    /** From now on, edits come from a client that declares its sources. */
    Draft declareEdits() {
        declaresEdits = true;
        return this;
    }

    /** Declares that the next edit inserts the characters of {@code addresses}, in this order. */
    Draft declareSources(Address... addresses) {
        nextSources = new ArrayList<>();
        int insertOffset = 0;
        for (Address address : addresses) {
            nextSources.add(new Source(insertOffset, false, address));
            insertOffset += address.length();
        }
        return this;
    }

    /** Returns the address of the first occurrence of {@code text} in the current version. */
    Address locateText(String text) {
        return Address.inVersion(history.getSeq(), findText(text), text.length());
    }

    /** The edit's {@code clientSeq} is the version before it. */
    Draft applyEdit(String user, Delta edit) {
        content.apply(edit);
        long seq = history.getSeq();
        Declaration declaration =
                Declaration.createPlain(seq, seq, null).withReferences(References.fromSources(nextSources));
        history.addEdit(
                user, "client", seq, edit, declaresEdits ? Provenance.fromDeclaration(declaration) : Provenance.NONE);
        nextSources = List.of();
        return this;
    }

    Draft replaceRange(String user, int index, int length, String text) {
        return applyEdit(
                user,
                Delta.builder()
                        .retain(index)
                        .insert(text.replace('¶', '\n'))
                        .delete(length)
                        .build());
    }

    Draft formatRange(String user, int index, int length, String key, @Nullable Object value) {
        return applyEdit(
                user,
                Delta.builder()
                        .retain(index)
                        .retain(length, Attributes.of(key, value))
                        .build());
    }

    /** Types or deletes one character per edit; {@code <} is Backspace and {@code >} is Delete. */
    Draft pressKeys(String user, int caret, String keys) {
        int index = caret;
        for (String key : keys.split("", keys.length())) {
            switch (key) {
                case "<" -> replaceRange(user, --index, 1, "");
                case ">" -> replaceRange(user, index, 1, "");
                default -> replaceRange(user, index++, 0, key);
            }
        }
        return this;
    }

    Draft restoreVersion(String user, long seq) {
        long baseSeq = history.getSeq();
        return applyRestore(user, seq, baseSeq, createRestore(seq));
    }

    Delta createRestore(long seq) {
        return RestoringEdit.createEdit(StoredHistory.compareVersions(history.createReader(), seq, history.getSeq()));
    }

    /** Logs any {@code edit} under the ID of a restore. */
    Draft applyRestore(String user, long seq, long baseSeq, Delta edit) {
        content.apply(edit);
        history.addEdit(user, RestoreClientId.createClientId(seq, baseSeq), 1, edit);
        return this;
    }

    /** Replaces the first occurrence of {@code oldText}. */
    Draft replaceText(String user, String oldText, String newText) {
        return replaceRange(user, findText(oldText), oldText.length(), newText);
    }

    Draft insertAfter(String user, String precedingText, String text) {
        return replaceRange(user, findText(precedingText) + precedingText.length(), 0, text);
    }

    int findText(String text) {
        return content.getText().indexOf(text.replace('¶', '\n'));
    }

    List<Passage> readPassages() {
        return readPassages(1);
    }

    List<Passage> readPassages(long fromSeq) {
        VersionComparison comparison = StoredHistory.compareVersions(history.createReader(), fromSeq, history.getSeq());
        return Passage.decodeAll(RedlineWriter.encodePassages(comparison, 1).orElseThrow());
    }

    String formatRedline() {
        return formatRedline(1);
    }

    /** Writes {@code [-deleted-]user}, {@code [+inserted+]user} and {@code [~formatted~]user}, with ¶ for a newline. */
    String formatRedline(long fromSeq) {
        return readPassages(fromSeq).stream()
                .map(passage -> {
                    String text = passage.content().getInsertedText().replace('\n', '¶');
                    String users = passage.user() + (passage.formatUsers().isEmpty() ? "" : passage.formatUsers());
                    return switch (passage.type()) {
                        case UNCHANGED -> text;
                        case DELETED -> "[-" + text + "-]" + users;
                        case INSERTED -> "[+" + text + "+]" + users;
                        case FORMATTED -> "[~" + text + "~]" + users;
                    };
                })
                .collect(Collectors.joining());
    }
}
