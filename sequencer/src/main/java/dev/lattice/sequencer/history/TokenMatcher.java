package dev.lattice.sequencer.history;

import com.github.difflib.algorithm.Change;
import com.github.difflib.algorithm.DiffAlgorithmListener;
import com.github.difflib.algorithm.myers.MyersDiff;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds a longest common subsequence of the lines or words of a {@link Hunk}. The algorithm is quadratic, so each search and
 * all of them together have a budget, which counts comparisons.
 */
final class TokenMatcher {
    /** What is matched, from the coarsest to the finest. */
    enum Unit {
        LINE,
        /** A word that occurs once on each side. */
        UNIQUE_WORD,
        WORD
    }

    private static final long MAX_SEARCH_COST = 10_000_000;
    private static final long MAX_TOTAL_COST = 4 * MAX_SEARCH_COST;

    /** Also bounds the memory of one search, to 500,000 tokens. */
    private static final int TOKEN_COST = 20;

    private record Token(String text, int start) {}

    private static final class BudgetException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final ChunkedText earlier;
    private final ChunkedText later;
    private long cost;
    private long costLimit;

    TokenMatcher(ChunkedText earlier, ChunkedText later) {
        this.earlier = earlier;
        this.later = later;
    }

    /** Returns the equal tokens in order, or none if the budget ends. Blank tokens never match. */
    List<Hunk> findMatches(Hunk hunk, Unit unit) {
        costLimit = Math.min(MAX_TOTAL_COST, cost + MAX_SEARCH_COST);
        try {
            List<Token> earlierTokens = splitText(earlier, hunk.earlierStart(), hunk.earlierEnd(), unit);
            List<Token> laterTokens = splitText(later, hunk.laterStart(), hunk.laterEnd(), unit);
            Map<String, Integer> earlierCounts = countTokens(earlierTokens);
            Map<String, Integer> laterCounts = countTokens(laterTokens);
            // Tokens that cannot match would only lengthen the search.
            for (List<Token> tokens : List.of(earlierTokens, laterTokens)) {
                tokens.removeIf(token -> {
                    long pairCount =
                            (long) earlierCounts.getOrDefault(token.text, 0) * laterCounts.getOrDefault(token.text, 0);
                    return unit == Unit.UNIQUE_WORD ? pairCount != 1 : pairCount == 0;
                });
            }
            return matchTokens(earlierTokens, laterTokens);
        } catch (BudgetException exception) {
            return List.of();
        }
    }

    private List<Hunk> matchTokens(List<Token> earlierTokens, List<Token> laterTokens) {
        var diff = new MyersDiff<Token>((first, second) -> {
            addCost(1);
            return first.text.equals(second.text);
        });
        var isEarlierChanged = new BitSet();
        var isLaterChanged = new BitSet();
        for (Change change : diff.computeDiff(earlierTokens, laterTokens, new StepCounter())) {
            isEarlierChanged.set(change.startOriginal, change.endOriginal);
            isLaterChanged.set(change.startRevised, change.endRevised);
        }
        List<Hunk> matches = new ArrayList<>();
        int laterIndex = -1;
        for (int index = isEarlierChanged.nextClearBit(0);
                index < earlierTokens.size();
                index = isEarlierChanged.nextClearBit(index + 1)) {
            laterIndex = isLaterChanged.nextClearBit(laterIndex + 1);
            Token token = earlierTokens.get(index);
            int laterStart = laterTokens.get(laterIndex).start;
            matches.add(new Hunk(
                    token.start, token.start + token.text.length(), laterStart, laterStart + token.text.length()));
        }
        return matches;
    }

    private List<Token> splitText(ChunkedText text, int start, int end, Unit unit) {
        List<Token> tokens = new ArrayList<>();
        int tokenStart = start;
        for (int index = start + 1; index <= end; index++) {
            if (index == end
                    || (unit == Unit.LINE ? text.charAt(index - 1) == '\n' : WordBoundaries.isBoundary(text, index))) {
                String tokenText = text.subSequence(tokenStart, index);
                // Among words, a newline keeps a change within its line.
                if (!tokenText.isBlank() || (unit == Unit.WORD && tokenText.equals("\n"))) {
                    addCost(TOKEN_COST);
                    tokens.add(new Token(tokenText, tokenStart));
                }
                tokenStart = index;
            }
        }
        return tokens;
    }

    private static Map<String, Integer> countTokens(List<Token> tokens) {
        Map<String, Integer> counts = new HashMap<>();
        tokens.forEach(token -> counts.merge(token.text, 1, Integer::sum));
        return counts;
    }

    private void addCost(int amount) {
        cost += amount;
        if (cost > costLimit) {
            throw new BudgetException();
        }
    }

    /** Step {@code n} extends {@code n} paths, also those past the shorter side's end, which compare nothing. */
    private final class StepCounter implements DiffAlgorithmListener {
        @Override
        public void diffStep(int step, int maxStep) {
            addCost(step);
        }

        @Override
        public void diffStart() {}

        @Override
        public void diffEnd() {}
    }
}
