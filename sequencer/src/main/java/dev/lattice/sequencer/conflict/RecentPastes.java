package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.TextSearch;
import dev.lattice.sequencer.conflict.PassageSearch.Match;
import dev.lattice.store.CutPassage;
import dev.lattice.store.DocumentReader;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest long inserts of one user that are still unchanged. A user may move a clause by pasting it before deleting it. */
final class RecentPastes {
    private static final int MAX_ENTRY_COUNT = 1000;
    private static final int MAX_PASTE_COUNT = 4;

    /** A shorter text may equal another by chance. */
    private static final int MIN_LENGTH = 12;

    /** The newest first. Each range is that of its text in the last version that was read. */
    private final ArrayDeque<TextChange> pastes = new ArrayDeque<>();

    /** Reads the entries through {@code lastSeq}, and keeps no paste if that exceeds {@code meter}. Blocks. */
    RecentPastes(DocumentReader reader, String user, long lastSeq, CostMeter meter) {
        try {
            reader.visitEntries(Math.max(1, lastSeq - MAX_ENTRY_COUNT), lastSeq, (seq, entry) -> {
                meter.addCost(entry.delta().length);
                List<TextChange> changes = TextChange.listChanges(DeltaCodec.decode(entry.delta()));
                for (int count = pastes.size(); count > 0; count--) {
                    transformPaste(pastes.removeFirst(), changes);
                }
                if (seq < lastSeq && entry.user().equals(user)) {
                    addPastes(changes);
                }
                return true;
            });
        } catch (CostMeter.TooCostlyException exception) {
            pastes.clear();
        }
    }

    /** Returns the copy of {@code cut} with all of its context, or null. Throws like {@code meter}. */
    @Nullable
    Match findCopy(CutPassage cut, CostMeter meter) {
        String pattern = cut.before() + cut.text() + cut.after();
        for (TextChange paste : pastes) {
            int index = pattern.length() < MIN_LENGTH ? -1 : TextSearch.findFirstIndex(paste.text(), pattern, meter);
            if (index >= 0) {
                int start = paste.start() + index + cut.before().length();
                boolean isExact = cut.otherContextLength() < cut.getContextLength()
                        && cut.length() == cut.text().length();
                return isExact
                        ? new Match(start, start + cut.length(), true, cut.getContextLength())
                        : new Match(start, paste.end(), false, cut.getContextLength());
            }
        }
        return null;
    }

    private void transformPaste(TextChange paste, List<TextChange> changes) {
        int offset = 0;
        for (TextChange change : changes) {
            if (change.end() <= paste.start()) {
                offset += change.getLengthChange();
            } else if (change.start() < paste.end()) {
                return;
            }
        }
        pastes.addLast(new TextChange(paste.start() + offset, paste.end() + offset, paste.text()));
    }

    private void addPastes(List<TextChange> changes) {
        int offset = 0;
        for (TextChange change : changes) {
            // The deletion may take the newline at an end of the paste.
            String text = change.text().strip();
            if (text.length() >= MIN_LENGTH) {
                int end =
                        change.start() + offset + change.text().stripTrailing().length();
                pastes.addFirst(new TextChange(end - text.length(), end, text));
                if (pastes.size() > MAX_PASTE_COUNT) {
                    pastes.removeLast();
                }
            }
            offset += change.getLengthChange();
        }
    }
}
