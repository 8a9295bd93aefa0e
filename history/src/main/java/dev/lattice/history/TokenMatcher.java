package dev.lattice.history;

import com.github.difflib.algorithm.Change;
import com.github.difflib.algorithm.DiffAlgorithmListener;
import com.github.difflib.algorithm.myers.MyersDiff;
import dev.lattice.runtime.budget.CostMeter;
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

    private static final int TOKEN_BYTES = 64;

    private static final int COMPARISONS_PER_METER_COST = 4;

    /** Tokens of equal text have one {@code id}, so that a comparison takes constant time. */
    private record Token(int id, int start, int length) {}

    private static final class BudgetException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final ChunkedText earlier;
    private final ChunkedText later;
    private final CostMeter meter;
    private long cost;
    private long costLimit;

    TokenMatcher(ChunkedText earlier, ChunkedText later, CostMeter meter) {
        this.meter = meter;
        this.earlier = earlier;
        this.later = later;
    }

    /** Returns the equal tokens in order, or none if the budget ends. Blank tokens never match. */
    List<Hunk> findMatches(Hunk hunk, Unit unit) {
        costLimit = Math.min(MAX_TOTAL_COST, cost + MAX_SEARCH_COST);
        int length = hunk.getEarlierLength() + hunk.getLaterLength();
        long byteCount = TOKEN_BYTES * Math.min(length, MAX_SEARCH_COST / TOKEN_COST);
        meter.addScanCost(length);
        meter.addBytes(byteCount);
        try {
            Map<String, Integer> ids = new HashMap<>();
            List<Token> earlierTokens = splitText(earlier, hunk.earlierStart(), hunk.earlierEnd(), unit, ids);
            List<Token> laterTokens = splitText(later, hunk.laterStart(), hunk.laterEnd(), unit, ids);
            int[] earlierCounts = countTokens(earlierTokens, ids.size());
            int[] laterCounts = countTokens(laterTokens, ids.size());
            // Tokens that cannot match would only lengthen the search.
            for (List<Token> tokens : List.of(earlierTokens, laterTokens)) {
                tokens.removeIf(token -> {
                    long pairCount = (long) earlierCounts[token.id] * laterCounts[token.id];
                    return unit == Unit.UNIQUE_WORD ? pairCount != 1 : pairCount == 0;
                });
            }
            return matchTokens(earlierTokens, laterTokens);
        } catch (BudgetException exception) {
            return List.of();
        } finally {
            meter.releaseBytes(byteCount);
        }
    }

    private List<Hunk> matchTokens(List<Token> earlierTokens, List<Token> laterTokens) {
        var diff = new MyersDiff<Token>((first, second) -> {
            addCost(1);
            return first.id == second.id;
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
            matches.add(new Hunk(token.start, token.start + token.length, laterStart, laterStart + token.length));
        }
        return matches;
    }

    private List<Token> splitText(ChunkedText text, int start, int end, Unit unit, Map<String, Integer> ids) {
        List<Token> tokens = new ArrayList<>();
        int tokenStart = start;
        for (int index = start + 1; index <= end; index++) {
            if (index == end || (unit == Unit.LINE ? text.charAt(index - 1) == '\n' : text.isWordBoundary(index))) {
                String tokenText = text.subSequence(tokenStart, index);
                // Among words, a newline keeps a change within its line.
                if (!tokenText.isBlank() || (unit == Unit.WORD && tokenText.equals("\n"))) {
                    addCost(TOKEN_COST);
                    tokens.add(new Token(
                            ids.computeIfAbsent(tokenText, key -> ids.size()), tokenStart, tokenText.length()));
                }
                tokenStart = index;
            }
        }
        return tokens;
    }

    private static int[] countTokens(List<Token> tokens, int idCount) {
        int[] counts = new int[idCount];
        tokens.forEach(token -> counts[token.id]++);
        return counts;
    }

    private void addCost(int amount) {
        meter.addCost((cost + amount) / COMPARISONS_PER_METER_COST - cost / COMPARISONS_PER_METER_COST);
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
