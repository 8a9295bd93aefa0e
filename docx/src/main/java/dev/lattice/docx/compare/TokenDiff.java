package dev.lattice.docx.compare;

import com.github.difflib.algorithm.Change;
import com.github.difflib.algorithm.DiffAlgorithmListener;
import com.github.difflib.algorithm.myers.MyersDiff;
import dev.lattice.docx.MemoryMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a common subsequence of two lists of keys, in about linear time. Myers' search gives a longest one, but is quadratic in
 * the differences, so it has a budget. Past it, the common ends and the rarest keys match, and divide the rest into smaller searches.
 */
final class TokenDiff {
    private static final long MAX_SEARCH_COST = 20_000_000;
    private static final long MAX_TOTAL_COST = 5 * MAX_SEARCH_COST;
    /** Each level of division takes time in proportion to all tokens. */
    private static final int MAX_DIVISION_DEPTH = 4;
    /** Limits the pairs of equal keys that one division considers. */
    private static final int PAIRS_PER_TOKEN = 2;
    /** The lists and tables of one search. */
    private static final int BYTES_PER_TOKEN = 64;

    /** Two equal keys, by their indexes. */
    record Pair(int leftIndex, int rightIndex) {}

    private static final class BudgetException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private record Token(int id, int index) {}

    private final MemoryMeter meter;
    private long cost;
    private long costLimit;

    TokenDiff(MemoryMeter meter) {
        this.meter = meter;
    }

    /** Returns pairs in which both indexes ascend. */
    List<Pair> findPairs(List<String> leftKeys, List<String> rightKeys) {
        long byteCount = (long) BYTES_PER_TOKEN * (leftKeys.size() + rightKeys.size());
        meter.addBytes(byteCount);
        Map<String, Integer> ids = new HashMap<>();
        List<Pair> pairs = new ArrayList<>();
        addPairs(createTokens(leftKeys, ids), createTokens(rightKeys, ids), 0, pairs);
        meter.addBytes(-byteCount);
        return pairs;
    }

    private static List<Token> createTokens(List<String> keys, Map<String, Integer> ids) {
        return IntStream.range(0, keys.size())
                .mapToObj(index -> new Token(ids.computeIfAbsent(keys.get(index), key -> ids.size()), index))
                .toList();
    }

    private void addPairs(List<Token> allLeft, List<Token> allRight, int depth, List<Pair> pairs) {
        // A token without a counterpart would only lengthen the search.
        List<Token> left = selectShared(allLeft, allRight);
        List<Token> right = selectShared(allRight, left);
        if (left.isEmpty() || trySearch(left, right, pairs)) {
            return;
        }
        int maxLength = Math.min(left.size(), right.size());
        int prefixLength = 0;
        while (prefixLength < maxLength && left.get(prefixLength).id == right.get(prefixLength).id) {
            prefixLength++;
        }
        int suffixLength = 0;
        while (prefixLength + suffixLength < maxLength
                && left.get(left.size() - 1 - suffixLength).id == right.get(right.size() - 1 - suffixLength).id) {
            suffixLength++;
        }
        addEqualTokens(left.subList(0, prefixLength), right.subList(0, prefixLength), pairs);
        int leftEnd = left.size() - suffixLength;
        int rightEnd = right.size() - suffixLength;
        if (depth < MAX_DIVISION_DEPTH) {
            divideTokens(left.subList(prefixLength, leftEnd), right.subList(prefixLength, rightEnd), depth, pairs);
        }
        addEqualTokens(left.subList(leftEnd, left.size()), right.subList(rightEnd, right.size()), pairs);
    }

    private static void addEqualTokens(List<Token> left, List<Token> right, List<Pair> pairs) {
        for (int index = 0; index < left.size(); index++) {
            pairs.add(new Pair(left.get(index).index, right.get(index).index));
        }
    }

    private static List<Token> selectShared(List<Token> tokens, List<Token> others) {
        Map<Integer, Integer> counts = countTokens(others);
        return tokens.stream().filter(token -> counts.containsKey(token.id)).toList();
    }

    private static Map<Integer, Integer> countTokens(List<Token> tokens) {
        Map<Integer, Integer> counts = new HashMap<>();
        tokens.forEach(token -> counts.merge(token.id, 1, Integer::sum));
        return counts;
    }

    /** Runs Myers' search. Returns false, and adds nothing, if the budget ends. */
    private boolean trySearch(List<Token> left, List<Token> right, List<Pair> pairs) {
        long budget = Math.max(0, Math.min(MAX_SEARCH_COST, MAX_TOTAL_COST - cost)) + left.size() + right.size();
        long minDifferenceCount = Math.abs(left.size() - right.size());
        if (minDifferenceCount * minDifferenceCount / 2 > budget) {
            return false;
        }
        costLimit = cost + budget;
        var isLeftChanged = new BitSet();
        var isRightChanged = new BitSet();
        var search = new MyersDiff<Token>((first, second) -> {
            addCost(1);
            return first.id == second.id;
        });
        try {
            for (Change change : search.computeDiff(left, right, new StepCounter())) {
                isLeftChanged.set(change.startOriginal, change.endOriginal);
                isRightChanged.set(change.startRevised, change.endRevised);
            }
        } catch (BudgetException exception) {
            return false;
        }
        addEqualTokens(selectUnchanged(left, isLeftChanged), selectUnchanged(right, isRightChanged), pairs);
        return true;
    }

    private static List<Token> selectUnchanged(List<Token> tokens, BitSet isChanged) {
        return IntStream.range(0, tokens.size())
                .filter(index -> !isChanged.get(index))
                .mapToObj(tokens::get)
                .toList();
    }

    private void divideTokens(List<Token> left, List<Token> right, int depth, List<Pair> pairs) {
        List<Pair> anchors = findAnchors(left, right);
        if (anchors.isEmpty()) {
            return;
        }
        var previous = new Pair(-1, -1);
        for (int index = 0; index <= anchors.size(); index++) {
            Pair anchor = index < anchors.size() ? anchors.get(index) : new Pair(left.size(), right.size());
            addPairs(
                    left.subList(previous.leftIndex + 1, anchor.leftIndex),
                    right.subList(previous.rightIndex + 1, anchor.rightIndex),
                    depth + 1,
                    pairs);
            if (index < anchors.size()) {
                pairs.add(new Pair(left.get(anchor.leftIndex).index, right.get(anchor.rightIndex).index));
            }
            previous = anchor;
        }
    }

    /** Returns a longest common subsequence of the rarest keys, by the method of Hunt and Szymanski, as indexes in the two lists. */
    private List<Pair> findAnchors(List<Token> left, List<Token> right) {
        meter.checkCaller();
        Map<Integer, List<Integer>> rightIndexes = listRarestKeys(left, right);
        // By length, the common subsequence that ends earliest in the right list.
        int[] ends = new int[Math.min(left.size(), right.size())];
        var chains = new Chain[ends.length + 1];
        int maxLength = 0;
        for (int leftIndex = 0; leftIndex < left.size(); leftIndex++) {
            for (int rightIndex : rightIndexes.getOrDefault(left.get(leftIndex).id, List.of())) {
                int length = -Arrays.binarySearch(ends, 0, maxLength, rightIndex) - 1;
                if (length >= 0) {
                    ends[length] = rightIndex;
                    chains[length + 1] = new Chain(new Pair(leftIndex, rightIndex), chains[length]);
                    maxLength = Math.max(maxLength, length + 1);
                }
            }
        }
        var anchors = new Pair[maxLength];
        for (Chain chain = chains[maxLength]; chain != null; chain = chain.previous) {
            anchors[--maxLength] = chain.last;
        }
        return List.of(anchors);
    }

    private record Chain(Pair last, @Nullable Chain previous) {}

    /** Returns the descending indexes in {@code right} of each key that is rare enough, by its ID. */
    private static Map<Integer, List<Integer>> listRarestKeys(List<Token> left, List<Token> right) {
        Map<Integer, Integer> rightCounts = countTokens(right);
        Map<Integer, Long> pairCounts = new HashMap<>();
        countTokens(left).forEach((id, count) -> pairCounts.put(id, (long) count * rightCounts.getOrDefault(id, 0)));
        Map<Integer, List<Integer>> indexes = new HashMap<>();
        long remainingCount = (long) PAIRS_PER_TOKEN * (left.size() + right.size());
        Comparator<Map.Entry<Integer, Long>> order =
                Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey());
        for (Map.Entry<Integer, Long> key :
                pairCounts.entrySet().stream().sorted(order).toList()) {
            remainingCount -= key.getValue();
            if (remainingCount >= 0) {
                indexes.put(key.getKey(), new ArrayList<>());
            }
        }
        for (int index = right.size() - 1; index >= 0; index--) {
            List<Integer> keyIndexes = indexes.get(right.get(index).id);
            if (keyIndexes != null) {
                keyIndexes.add(index);
            }
        }
        return indexes;
    }

    private void addCost(long amount) {
        cost += amount;
        if (cost > costLimit) {
            throw new BudgetException();
        }
    }

    /** Step {@code n} extends {@code n} paths, also those past the shorter side's end, which compare nothing. */
    private final class StepCounter implements DiffAlgorithmListener {
        @Override
        public void diffStep(int step, int maxStep) {
            meter.checkCaller();
            addCost(step);
        }

        @Override
        public void diffStart() {}

        @Override
        public void diffEnd() {}
    }
}
