package dev.lattice.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.history.Passage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each step of a random history has its own user, and tags the characters of the words that it changes with that user. A step that
 * is undone tags nothing. A redline may credit a word only to the users in its tags.
 */
class RedlineCreditsPropertyTest {
    private static final int SEED_COUNT = 5000;

    /** All versions of one character share its sets. */
    private record TaggedCharacter(char value, boolean isStruck, Set<String> editors, Set<String> formatters) {}

    private record Version(long seq, List<TaggedCharacter> characters) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void creditsOnlyUsersWhoChangedTheWordOrFormatAndDidNotUndo(boolean declaresSources) {
        List<String> failures = new ArrayList<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            failures.addAll(new RandomHistory(seed, declaresSources).findWrongCredits());
        }
        assertThat(failures).isEmpty();
    }

    private static final class RandomHistory {
        private final SplittableRandom random;
        private final Draft draft;
        private final List<TaggedCharacter> characters = new ArrayList<>();
        private final List<Version> versions = new ArrayList<>();
        private final Set<String> restorers = new HashSet<>();
        private final List<String> steps = new ArrayList<>();
        private int wordCount;

        RandomHistory(int seed, boolean declaresSources) {
            random = new SplittableRandom(seed);
            characters.addAll(createWords("creator", 14));
            draft = new Draft(joinText(characters) + "¶");
            if (declaresSources) {
                draft.declareEdits();
            }
            steps.add("seed=" + seed);
            for (int step = random.nextInt(2, 8); step > 0; step--) {
                versions.add(new Version(draft.history.getSeq(), List.copyOf(characters)));
                switch (random.nextInt(versions.size() > 1 ? 0 : 1, 6)) {
                    case 0 -> restoreVersion("restorer" + step, versions.get(random.nextInt(versions.size() - 1)));
                    case 1, 2 -> replaceAndUndo("undoer" + step, "neighbour" + step);
                    default -> editWords("user" + step);
                }
            }
        }

        private void restoreVersion(String user, Version source) {
            steps.add(user + " restores " + source.seq);
            draft.restoreVersion(user, source.seq);
            restorers.add(user);
            characters.clear();
            characters.addAll(source.characters);
        }

        private void editWords(String user) {
            int start = selectWordStart();
            int wordEnd = skipWords(start, 1) - 1;
            int end = skipWords(start, random.nextInt(1, 3));
            switch (random.nextInt(7)) {
                case 0, 1 -> replaceRange(user, start, start, createWords(user, random.nextInt(1, 5)));
                case 2 -> addEditor(user, replaceRange(user, start, end, createWords(user, random.nextInt(2))));
                case 3 -> {
                    addEditor(user, characters.subList(start, wordEnd));
                    boolean shortens = wordEnd - start > 3 && random.nextBoolean();
                    replaceRange(user, wordEnd - (shortens ? 1 : 0), wordEnd, createText(user, shortens ? "" : "s"));
                }
                case 4 -> {
                    Address source = Address.inVersion(draft.history.getSeq(), start, skipWords(start, 3) - start);
                    List<TaggedCharacter> cut = replaceRange(user, start, skipWords(start, 3), List.of());
                    addEditor(user, cut);
                    int target = selectWordStart();
                    draft.declareSources(source);
                    replaceRange(user, target, target, cut);
                }
                default -> toggleStrike(user, start, end);
            }
        }

        private void toggleStrike(String user, int start, int end) {
            boolean isStruck = !characters.get(start).isStruck;
            steps.add(user + " strike=" + isStruck + " '" + joinText(characters.subList(start, end)) + "'");
            draft.formatRange(user, start, end - start, "strike", isStruck ? true : null);
            characters.subList(start, end).replaceAll(character -> {
                character.formatters.add(user);
                return new TaggedCharacter(character.value, isStruck, character.editors, character.formatters);
            });
        }

        /** {@code neighbour} may replace the words on either side before the undo. */
        private void replaceAndUndo(String user, String neighbour) {
            int start = selectWordStart();
            int end = skipWords(start, random.nextInt(1, 4));
            List<TaggedCharacter> removed = List.copyOf(characters.subList(start, end));
            Address source = Address.inVersion(draft.history.getSeq(), start, end - start);
            String typed = "";
            switch (random.nextInt(4)) {
                case 0 -> draft.pressKeys(user, end, "<".repeat(end - start));
                case 1 -> draft.pressKeys(user, start, ">".repeat(end - start));
                case 2 -> draft.replaceRange(user, start, end - start, "");
                default -> {
                    typed = joinText(removed).substring(0, random.nextInt(2, 5));
                    draft.replaceRange(user, start, end - start, typed.substring(0, 1))
                            .pressKeys(user, start + 1, typed.substring(1));
                }
            }
            steps.add(user + " types '" + typed + "' over '" + joinText(removed) + "' =" + draft.history.getSeq());
            characters.subList(start, end).clear();
            characters.addAll(start, createText(user, typed));
            end = start + typed.length();
            if (random.nextInt(3) == 0) {
                addEditor(neighbour, replaceRange(neighbour, end, skipWords(end, 1), createWords(neighbour, 1)));
            }
            if (start > 0 && random.nextInt(3) == 0) {
                int previousStart = joinText(characters).lastIndexOf(' ', start - 2) + 1;
                List<TaggedCharacter> word = createWords(neighbour, random.nextInt(2));
                addEditor(neighbour, replaceRange(neighbour, previousStart, start, word));
                start = previousStart + word.size();
            }
            draft.declareSources(source);
            replaceRange(user, start, start + typed.length(), removed);
        }

        /** Returns the removed characters. */
        private List<TaggedCharacter> replaceRange(String user, int start, int end, List<TaggedCharacter> inserted) {
            List<TaggedCharacter> removed = List.copyOf(characters.subList(start, end));
            DeltaBuilder edit = Delta.builder().retain(start);
            for (TaggedCharacter character : inserted) {
                edit.insert(
                        String.valueOf(character.value),
                        character.isStruck ? Attributes.of("strike", true) : Attributes.NONE);
            }
            draft.applyEdit(user, edit.delete(end - start).build());
            steps.add("%s '%s'>'%s'@%d =%d"
                    .formatted(user, joinText(removed), joinText(inserted), start, draft.history.getSeq()));
            characters.subList(start, end).clear();
            characters.addAll(start, inserted);
            return removed;
        }

        List<String> findWrongCredits() {
            return versions.stream()
                    .filter(from -> {
                        List<Passage> passages = draft.readPassages(from.seq);
                        return hasWrongCredit(passages, from.characters);
                    })
                    .map(from -> steps + " from=" + from.seq + ": " + draft.formatRedline(from.seq))
                    .toList();
        }

        /** An inserted passage may name those who formatted the text that it replaces. */
        private boolean hasWrongCredit(List<Passage> passages, List<TaggedCharacter> earlier) {
            int earlierIndex = 0;
            int laterIndex = 0;
            Set<String> replacedFormatters = new HashSet<>();
            for (Passage passage : passages) {
                int length = passage.content().getInsertedLength();
                List<TaggedCharacter> covered = new ArrayList<>();
                if (passage.type() == Passage.Type.UNCHANGED) {
                    earlierIndex += length;
                    laterIndex += length;
                    replacedFormatters.clear();
                    continue;
                }
                if (passage.type() != Passage.Type.INSERTED) {
                    covered.addAll(earlier.subList(earlierIndex, earlierIndex + length));
                    earlierIndex += length;
                }
                if (passage.type() != Passage.Type.DELETED) {
                    covered.addAll(characters.subList(laterIndex, laterIndex + length));
                    laterIndex += length;
                }
                if (passage.type() == Passage.Type.DELETED) {
                    covered.forEach(character -> replacedFormatters.addAll(character.formatters));
                } else if (passage.type() == Passage.Type.FORMATTED) {
                    replacedFormatters.clear();
                }
                if (passage.user().startsWith("undoer")
                        || !covered.stream()
                                .allMatch(character -> character.value == ' '
                                        || allowsCredit(character, passage, replacedFormatters))) {
                    return true;
                }
            }
            return false;
        }

        private boolean allowsCredit(TaggedCharacter character, Passage passage, Set<String> replacedFormatters) {
            Set<String> users = passage.type() == Passage.Type.FORMATTED ? character.formatters : character.editors;
            return (users.contains(passage.user()) || restorers.contains(passage.user()))
                    && !(passage.type() == Passage.Type.DELETED
                            && passage.user().equals("creator"))
                    && passage.formatUsers().values().stream()
                            .allMatch(user -> character.formatters.contains(user)
                                    || restorers.contains(user)
                                    || replacedFormatters.contains(user));
        }

        private int selectWordStart() {
            int[] starts = IntStream.range(0, characters.size())
                    .filter(index -> index == 0 || characters.get(index - 1).value == ' ')
                    .toArray();
            return starts.length == 0 ? 0 : starts[random.nextInt(starts.length)];
        }

        private int skipWords(int start, int count) {
            int index = start;
            for (int remainingCount = count; remainingCount > 0 && index < characters.size(); index++) {
                remainingCount -= characters.get(index).value == ' ' ? 1 : 0;
            }
            return index;
        }

        /** Each word has a unique prefix of three characters, and a trailing space. */
        private List<TaggedCharacter> createWords(String user, int count) {
            var text = new StringBuilder();
            for (int index = 0; index < count; index++) {
                text.append("w%02d0 ".formatted(wordCount++));
            }
            return createText(user, text.toString());
        }
    }

    private static List<TaggedCharacter> createText(String user, String text) {
        return text.chars()
                .mapToObj(unit -> new TaggedCharacter((char) unit, false, new HashSet<>(Set.of(user)), new HashSet<>()))
                .toList();
    }

    private static void addEditor(String user, List<TaggedCharacter> characters) {
        characters.forEach(character -> character.editors.add(user));
    }

    private static String joinText(List<TaggedCharacter> characters) {
        return characters.stream()
                .map(character -> String.valueOf(character.value))
                .collect(Collectors.joining());
    }
}
