package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** The words and symbols of some ranges of a text, in order. Tokens with equal 64-bit hashes count as equal. */
final class TokenList {
    /**
     * The tokens {@code [firstToken, endToken)}: a sentence, or the part of one that a range has.
     *
     * @param rangeStart identifies that range
     */
    record Sentence(int firstToken, int endToken, int rangeStart, Passage passage) {
        int getTokenCount() {
            return endToken - firstToken;
        }
    }

    /** Includes the lists' spare capacity, and what a {@link WordAlignment} needs. */
    private static final int BYTES_PER_TOKEN = 36;

    private static final int BYTES_PER_SENTENCE = 32;
    private static final int COST_PER_TOKEN = 2;
    private static final int MAX_SENTENCE_TOKEN_COUNT = 128;
    private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
    private static final long FNV_PRIME = 0x100000001b3L;

    /** English words that nearly every clause has. No negation, quantifier or modal verb may be added. */
    private static final Set<Long> FUNCTION_WORD_HASHES = hashWords(
            "a an and are as at be been by for from in is it its of on or other such that the this to under which with");

    /** Words that start with this many equal letters count as forms of one word. */
    private static final int STEM_LENGTH = 5;

    private final DocumentText text;
    private final CostMeter meter;
    private final IntArrayList starts = new IntArrayList();
    private final IntArrayList ends = new IntArrayList();
    private final LongArrayList hashes = new LongArrayList();
    private final BitSet words = new BitSet();

    /** By token. */
    private final List<Sentence> sentences = new ArrayList<>();

    TokenList(DocumentText text, CostMeter meter) {
        this.text = text;
        this.meter = meter;
    }

    /** Appends the sentences of {@code [start, end)} that have a token whose hash {@code isRelevant}. */
    void addRange(int start, int end, Passage passage, LongPredicate isRelevant) {
        for (int tokenStart = start; tokenStart < end; ) {
            int tokenEnd = text.findBoundary(tokenStart + 1, end);
            int codePoint = Character.codePointAt(text, tokenStart);
            if (!DocumentText.isSpace(codePoint)) {
                words.set(size(), Character.isLetterOrDigit(codePoint));
                starts.addInt(tokenStart);
                ends.addInt(tokenEnd);
                hashes.addLong(computeHash(text, tokenStart, tokenEnd));
            }
            if (tokenEnd == end
                    || DocumentText.isSentenceEnd(codePoint)
                    || size() - sentences.size() == MAX_SENTENCE_TOKEN_COUNT) {
                finishSentence(new Sentence(sentences.size(), size(), start, passage), isRelevant);
            }
            tokenStart = tokenEnd;
        }
    }

    int size() {
        return starts.size();
    }

    int getStart(int token) {
        return starts.getInt(token);
    }

    int getEnd(int token) {
        return ends.getInt(token);
    }

    long getHash(int token) {
        return hashes.getLong(token);
    }

    Sentence getSentence(int token) {
        return sentences.get(token);
    }

    /** Returns the first token that starts at {@code index} or later. */
    int findToken(int index) {
        int match = Collections.binarySearch(starts, index);
        return match >= 0 ? match : -match - 1;
    }

    /** Returns whether {@code otherToken} exists, and is in the range of {@code token}. */
    boolean sharesRange(int token, int otherToken) {
        return otherToken >= 0
                && otherToken < size()
                && getSentence(token).rangeStart() == getSentence(otherToken).rangeStart();
    }

    int countWords(int firstToken, int endToken) {
        meter.addScanCost(endToken - firstToken);
        int count = 0;
        for (int token = firstToken; token < endToken; token++) {
            count += words.get(token) ? 1 : 0;
        }
        return count;
    }

    long[] listSortedWordHashes(Sentence sentence) {
        meter.addCost(sentence.getTokenCount());
        var wordHashes = new long[countWords(sentence.firstToken(), sentence.endToken())];
        for (int token = sentence.firstToken(), count = 0; count < wordHashes.length; token++) {
            if (words.get(token)) {
                wordHashes[count++] = getHash(token);
            }
        }
        Arrays.sort(wordHashes);
        return wordHashes;
    }

    /** Returns a test for the hashes of this list. */
    LongPredicate createHashFilter() {
        meter.addCost((long) COST_PER_TOKEN * size());
        long[] sortedHashes = hashes.toLongArray();
        Arrays.sort(sortedHashes);
        return hash -> Arrays.binarySearch(sortedHashes, hash) >= 0;
    }

    private static boolean isFunctionWord(long hash) {
        return FUNCTION_WORD_HASHES.contains(hash);
    }

    boolean isContentWord(int token) {
        return words.get(token) && !isFunctionWord(getHash(token));
    }

    /** Returns the hashes of the stems of the other words in the sentence of {@code token}, in ascending order. */
    long[] listOtherStemHashes(int token) {
        Sentence sentence = getSentence(token);
        meter.addCost((long) COST_PER_TOKEN * sentence.getTokenCount());
        return IntStream.range(sentence.firstToken(), sentence.endToken())
                .filter(other -> other != token && words.get(other))
                .mapToLong(this::computeStemHash)
                .sorted()
                .toArray();
    }

    /** Returns the distinct hashes of the words that are no function words, in ascending order. */
    long[] listContentHashes(Sentence sentence) {
        return Arrays.stream(listSortedWordHashes(sentence))
                .filter(hash -> !isFunctionWord(hash))
                .distinct()
                .toArray();
    }

    private long computeStemHash(int token) {
        long hash = FNV_OFFSET_BASIS;
        for (int index = getStart(token); index < Math.min(getEnd(token), getStart(token) + STEM_LENGTH); index++) {
            hash = (hash ^ Character.toLowerCase(text.charAt(index))) * FNV_PRIME;
        }
        return hash;
    }

    /** Returns the hashes of the space-separated {@code lowercaseWords}, also capitalized and in upper case. */
    private static Set<Long> hashWords(String lowercaseWords) {
        return Pattern.compile(" ")
                .splitAsStream(lowercaseWords)
                .flatMap(word -> Stream.of(
                        word, word.toUpperCase(Locale.ROOT), Character.toUpperCase(word.charAt(0)) + word.substring(1)))
                .map(word -> computeHash(word, 0, word.length()))
                .collect(Collectors.toUnmodifiableSet());
    }

    private static long computeHash(CharSequence text, int start, int end) {
        long hash = FNV_OFFSET_BASIS;
        for (int index = start; index < end; index++) {
            hash = (hash ^ text.charAt(index)) * FNV_PRIME;
        }
        return hash;
    }

    private void finishSentence(Sentence sentence, LongPredicate isRelevant) {
        if (sentence.getTokenCount() == 0) {
            return;
        }
        meter.addCost((long) COST_PER_TOKEN * (1 + sentence.getTokenCount()));
        if (IntStream.range(sentence.firstToken(), size()).anyMatch(token -> isRelevant.test(getHash(token)))) {
            meter.addBytes(BYTES_PER_SENTENCE + (long) BYTES_PER_TOKEN * sentence.getTokenCount());
            sentences.addAll(Collections.nCopies(sentence.getTokenCount(), sentence));
        }
        for (int token = size() - 1; token >= sentences.size(); token--) {
            starts.removeAt(token);
            ends.removeAt(token);
            hashes.removeAt(token);
        }
    }
}
