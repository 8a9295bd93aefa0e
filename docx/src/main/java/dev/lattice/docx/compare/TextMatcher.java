package dev.lattice.docx.compare;

import dev.lattice.docx.MemoryMeter;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.WordBoundaries;
import dev.lattice.protocol.content.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Finds the characters that two drafts share: equal lines first, and then equal words between them. */
final class TextMatcher {
    /** The characters {@code indexes[start]} to before {@code indexes[end]}. Tokens with equal keys have equal lengths. */
    private record Token(String key, int start, int end) {}

    private record Match(Token sent, Token returned) {}

    /** The compared characters of one story. */
    private record View(Draft draft, int[] indexes, String text) {
        View(Draft draft, int[] indexes) {
            this(draft, indexes, selectText(draft, indexes));
        }

        List<Token> splitLines() {
            List<Token> lines = new ArrayList<>();
            for (int start = 0; start < text.length(); ) {
                int newlineIndex = text.indexOf('\n', start);
                int end = newlineIndex < 0 ? text.length() : newlineIndex + 1;
                lines.add(createToken(start, end));
                start = end;
            }
            return lines;
        }

        List<Token> splitWords(int from, int to) {
            List<Token> words = new ArrayList<>();
            for (int start = from, end = from + 1; end <= to; end++) {
                if (end == to || WordBoundaries.isBoundary(text, end)) {
                    words.add(createToken(start, end));
                    start = end;
                }
            }
            return words;
        }

        /** No content has a NUL, so it can delimit what distinguishes objects, and the newlines of cells. */
        private Token createToken(int start, int end) {
            var key = new StringBuilder().append(text, start, end);
            for (int index = start; index < end; index++) {
                Attributes attributes = draft.attributes[indexes[index]];
                if (text.charAt(index) == '\n') {
                    key.append('\0')
                            .append(attributes
                                    .getString("cell")
                                    .chars()
                                    .filter(unit -> unit == '/')
                                    .count());
                } else if (text.charAt(index) == '\uFFFC') {
                    key.append('\0')
                            .append(ObjectKind.fromAttributes(attributes))
                            .append(attributes.getString("image"));
                }
            }
            return new Token(key.toString(), start, end);
        }

        private static String selectText(Draft draft, int[] indexes) {
            var text = new StringBuilder(indexes.length);
            for (int index : indexes) {
                text.append(draft.text.charAt(index));
            }
            return text.toString();
        }
    }

    private final Draft sent;
    private final Draft returned;
    private final int[] sentIndexes;
    private final TokenDiff diff;

    /** @param sentIndexes gets, at the index of each matched character of {@code returned}, its index in {@code sent} */
    TextMatcher(Draft sent, Draft returned, int[] sentIndexes, MemoryMeter meter) {
        this.sent = sent;
        this.returned = returned;
        this.sentIndexes = sentIndexes;
        diff = new TokenDiff(meter);
    }

    void matchCharacters(int[] sentCharacters, int[] returnedCharacters) {
        var left = new View(sent, sentCharacters);
        var right = new View(returned, returnedCharacters);
        List<Match> lines = matchTokens(left.splitLines(), right.splitLines());
        lines.add(new Match(
                new Token("", sentCharacters.length, sentCharacters.length),
                new Token("", returnedCharacters.length, returnedCharacters.length)));
        Match previous = new Match(new Token("", 0, 0), new Token("", 0, 0));
        for (Match line : lines) {
            List<Match> words = matchTokens(
                    left.splitWords(previous.sent.end, line.sent.start),
                    right.splitWords(previous.returned.end, line.returned.start));
            for (int index = 0; index < words.size(); index++) {
                Match word = words.get(index);
                // A space between two changes would divide one replacement into many.
                if (!word.sent.key.equals(" ")
                        || areAdjacent(index == 0 ? previous : words.get(index - 1), word)
                        || areAdjacent(word, index + 1 == words.size() ? line : words.get(index + 1))) {
                    recordMatch(left, right, word);
                }
            }
            recordMatch(left, right, line);
            previous = line;
        }
    }

    private static boolean areAdjacent(Match first, Match second) {
        return first.sent.end == second.sent.start && first.returned.end == second.returned.start;
    }

    private void recordMatch(View left, View right, Match match) {
        for (int offset = 0; offset < match.sent.end - match.sent.start; offset++) {
            sentIndexes[right.indexes[match.returned.start + offset]] = left.indexes[match.sent.start + offset];
        }
    }

    private List<Match> matchTokens(List<Token> left, List<Token> right) {
        return diff.findPairs(listKeys(left), listKeys(right)).stream()
                .map(pair -> new Match(left.get(pair.leftIndex()), right.get(pair.rightIndex())))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static List<String> listKeys(List<Token> tokens) {
        return tokens.stream().map(Token::key).toList();
    }
}
