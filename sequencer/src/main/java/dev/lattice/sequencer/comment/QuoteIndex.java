package dev.lattice.sequencer.comment;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Finds any number of quotes in a text with one pass over it: an Aho-Corasick automaton, whose nodes are in breadth-first order. */
final class QuoteIndex {
    private static final int ROOT = 0;
    private static final int NONE = -1;
    private static final int BYTES_PER_NODE = 18;

    private final String[] quotes;

    /** The character that leads to each node. The children of a node are consecutive, and ascend. */
    private final char[] labels;

    private final int[] firstChildren;

    /** The node of the longest proper suffix. */
    private final int[] suffixNodes;

    /** The node of the longest suffix that is a quote, which may be the node itself, or {@link #ROOT}. */
    private final int[] matchNodes;

    /** The first of {@link #quotes} that starts with each node's text. */
    private final int[] firstQuotes;

    QuoteIndex(Collection<String> searchedQuotes) {
        quotes = searchedQuotes.stream()
                .filter(quote -> !quote.isEmpty())
                .distinct()
                .sorted()
                .toArray(String[]::new);
        int capacity = 2 + Arrays.stream(quotes).mapToInt(String::length).sum();
        labels = new char[capacity];
        firstChildren = new int[capacity];
        suffixNodes = new int[capacity];
        matchNodes = new int[capacity];
        firstQuotes = new int[capacity];
        var quoteEnds = new int[capacity];
        var depths = new int[capacity];
        quoteEnds[ROOT] = quotes.length;
        int nodeCount = 1;
        firstChildren[ROOT] = nodeCount;
        for (int node = ROOT; node < nodeCount; node++) {
            int depth = depths[node];
            int index = firstQuotes[node];
            boolean isQuote = node != ROOT && quotes[index].length() == depth;
            matchNodes[node] = isQuote ? node : matchNodes[suffixNodes[node]];
            for (index += isQuote ? 1 : 0; index < quoteEnds[node]; nodeCount++) {
                char label = quotes[index].charAt(depth);
                labels[nodeCount] = label;
                depths[nodeCount] = depth + 1;
                suffixNodes[nodeCount] = node == ROOT ? ROOT : findNextNode(suffixNodes[node], label);
                firstQuotes[nodeCount] = index;
                while (index < quoteEnds[node] && quotes[index].charAt(depth) == label) {
                    index++;
                }
                quoteEnds[nodeCount] = index;
            }
            firstChildren[node + 1] = nodeCount;
        }
    }

    int getNodeCount() {
        return labels.length;
    }

    long estimateBytes() {
        return (long) BYTES_PER_NODE * labels.length;
    }

    /** Returns the offset of each quote that occurs exactly once in {@code [start, end)} of {@code text}. */
    Map<String, Integer> findUniqueQuotes(String text, int start, int end) {
        Map<String, Integer> offsets = new HashMap<>();
        int node = ROOT;
        for (int index = start; index < end; index++) {
            node = findNextNode(node, text.charAt(index));
            for (int match = matchNodes[node]; match != ROOT; match = matchNodes[suffixNodes[match]]) {
                String quote = quotes[firstQuotes[match]];
                Integer previous = offsets.get(quote);
                if (previous != null && previous == NONE) {
                    // Each of its suffixes has occurred twice too.
                    break;
                }
                offsets.put(quote, previous == null ? index + 1 - quote.length() : NONE);
            }
        }
        offsets.values().removeIf(offset -> offset == NONE);
        return offsets;
    }

    private int findNextNode(int startNode, char label) {
        for (int node = startNode; ; node = suffixNodes[node]) {
            int child = Arrays.binarySearch(labels, firstChildren[node], firstChildren[node + 1], label);
            if (child >= 0 || node == ROOT) {
                return Math.max(child, ROOT);
            }
        }
    }
}
