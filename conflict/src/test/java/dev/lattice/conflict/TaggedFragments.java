package dev.lattice.conflict;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The words of a text, and its triples of adjacent characters in one line, by the families of their characters. */
final class TaggedFragments {
    /** The documented definition of a word, for the characters of the schedules. */
    private static final Pattern WORD =
            Pattern.compile("(?:\\w|(?<=\\w)[.,](?=\\w)|(?<=\\d)(?<!\\d{4}) (?=\\d{3}(?!\\d)))+");

    private static final int LINE_END = -1;

    record FragmentKey(boolean isWord, List<Integer> families) {}

    record Fragment(FragmentKey key, int start, int end) {}

    private TaggedFragments() {}

    static List<Fragment> listFragments(List<Tagged> text) {
        List<Fragment> fragments = new ArrayList<>();
        for (int index = 0; index < text.size(); index++) {
            if (text.get(index).value() != '\n') {
                var key = new FragmentKey(
                        false, List.of(getFamily(text, index - 1), getFamily(text, index), getFamily(text, index + 1)));
                fragments.add(new Fragment(key, Math.max(0, index - 1), index + 2));
            }
        }
        for (Matcher word = WORD.matcher(Tagged.joinValues(text)); word.find(); ) {
            List<Integer> families = new ArrayList<>();
            text.subList(word.start(), word.end()).forEach(character -> families.add(character.tag().family));
            fragments.add(new Fragment(new FragmentKey(true, families), word.start(), word.end()));
        }
        return fragments;
    }

    /** All newlines are alike. */
    private static int getFamily(List<Tagged> text, int index) {
        return index < 0 || text.get(index).value() == '\n'
                ? LINE_END
                : text.get(index).tag().family;
    }
}
