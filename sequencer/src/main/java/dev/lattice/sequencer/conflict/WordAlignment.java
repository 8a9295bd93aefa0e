package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.Side.WordChange;
import dev.lattice.sequencer.conflict.TokenList.Sentence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the words of the base that one side deleted and inserted again: by a move, by an undo, or by a paste of a revision. A
 * delta shows each as a delete and an unrelated insert.
 *
 * <p>It matches equal blocks of tokens greedily, long ones first. In the end, no passage has a word that is both deleted and
 * inserted without a match.
 */
final class WordAlignment {
    /**
     * {@code [start, end)} of the base is {@code [sideStart, sideEnd)} of the side, which may have revised its inner words.
     *
     * @param isMoved whether {@code target} is another passage than the one that lost the text
     * @param isPhrase whether only a few words link it to that passage, which unrelated clauses can share
     * @param isCertain whether both of its ends are known, so that a wording can replace it
     */
    record Copy(
            int start,
            int end,
            int sideStart,
            int sideEnd,
            Passage target,
            boolean isMoved,
            boolean isPhrase,
            boolean isCertain) {
        /** Includes the {@link Move} that holds it. */
        private static final int HEAP_BYTES = 128;

        Copy moveEnds(int startOffset, int endOffset, boolean areEndsKnown) {
            return new Copy(
                    start + startOffset,
                    end + endOffset,
                    sideStart + startOffset,
                    sideEnd + endOffset,
                    target,
                    isMoved,
                    isPhrase,
                    isCertain && areEndsKnown);
        }
    }

    private record Block(int removedToken, int insertedToken, int tokenCount) {}

    /** Shorter text recurs by chance. */
    static final int MIN_MOVED_LENGTH = 12;

    private static final int MIN_PHRASE_WORD_COUNT = 4;
    private static final int MIN_DISTINCT_WORD_COUNT = 8;
    private static final int[] SEED_TOKEN_COUNTS = {32, 8, 4, 2, 1};
    private static final int MAX_CANDIDATE_COUNT = 16;
    private static final int MAX_POSSIBLE_COPY_COUNT = 256;
    private static final int SEED_COST = 3;

    /** An insert is still whole with this many more tokens, such as a comma and a conjunction. */
    private static final int MAX_ADDED_TOKEN_COUNT = 3;

    private final TokenList removed;
    private final TokenList inserted;
    private final CostMeter meter;

    /** For each removed token, the inserted one, or -1. */
    private final int[] matches;

    private final BitSet matchedInserts = new BitSet();

    /** The removed tokens of short blocks in dissimilar sentences. */
    private final BitSet phraseMatches = new BitSet();

    /** The removed tokens that were matched only because their passage has an equal inserted one. */
    private final BitSet weakMatches = new BitSet();

    /** The seeds of the inserted tokens without a certain match. */
    private long @Nullable [] uncertainInserts;

    WordAlignment(DocumentText base, Side side, List<Passage> passages, CostMeter meter) {
        this.meter = meter;
        removed = new TokenList(base, meter);
        inserted = new TokenList(side.text, meter);
        // The shorter text filters the longer one, so an unrelated paste or deletion takes no memory.
        if (side.text.length() >= base.length()) {
            addRemovedTokens(side, passages, hash -> true);
            addInsertedTokens(side, passages, removed.createHashFilter());
        } else {
            addInsertedTokens(side, passages, hash -> true);
            addRemovedTokens(side, passages, inserted.createHashFilter());
        }
        matches = new int[removed.size()];
        Arrays.fill(matches, -1);
        for (int seedTokenCount : SEED_TOKEN_COUNTS) {
            matchBlocks(seedTokenCount);
        }
        for (int token = 0; token < inserted.size(); ) {
            token = matchWithinPassage(token);
        }
    }

    /** Returns the copies of {@code [start, end)} of the base, in that order. Punctuation alone is no copy of words. */
    List<Copy> listCopies(int start, int end) {
        int firstToken = removed.findToken(start);
        int endToken = removed.findToken(end);
        boolean hasWords = removed.countWords(firstToken, endToken) > 0;
        List<Copy> copies = new ArrayList<>();
        for (int token = findMatchedToken(firstToken, endToken); token < endToken; ) {
            int first = token;
            int last;
            do {
                last = token;
                token = findMatchedToken(last + 1, endToken);
            } while (token < endToken
                    && removed.sharesRange(last, token)
                    && isNextMatch(matches[last], matches[token]));
            if (!hasWords || removed.countWords(first, last + 1) > 0) {
                copies.add(createCopy(first, last));
            }
        }
        return copies;
    }

    /**
     * Returns the likeliest insert of all the words in {@code [start, end)} of the base that no certain move accounts for.
     * No comparison can tell a short or a rewritten move from such new text. One function word must be a whole insert, or
     * its sentence must share another word with theirs.
     */
    Optional<Copy> findPossibleCopy(int start, int end) {
        int first = removed.findToken(start);
        int endToken = removed.findToken(end);
        if (removed.countWords(first, endToken) == 0
                || hasCertainNeighbor(first, -1)
                || hasCertainNeighbor(endToken - 1, 1)) {
            return Optional.empty();
        }
        int tokenCount = endToken - first;
        long key = computeSeedKey(removed, first, 1);
        long[] seeds = getUncertainInserts();
        int bestToken = -1;
        int bestScore = 0;
        int firstIndex = findSeedIndex(seeds, key);
        for (int index = firstIndex; hasKey(seeds, index, key); index++) {
            if (bestToken >= 0 && index - firstIndex >= MAX_POSSIBLE_COPY_COUNT) {
                break;
            }
            int score = scoreCopy(new Block(first, (int) seeds[index], tokenCount));
            if (score > bestScore) {
                bestScore = score;
                bestToken = (int) seeds[index];
            }
        }
        if (bestToken < 0) {
            return Optional.empty();
        }
        meter.addBytes(Copy.HEAP_BYTES);
        return Optional.of(new Copy(
                removed.getStart(first),
                removed.getEnd(endToken - 1),
                inserted.getStart(bestToken),
                inserted.getEnd(bestToken + tokenCount - 1),
                inserted.getSentence(bestToken).passage(),
                /* isMoved= */ true,
                /* isPhrase= */ true,
                /* isCertain= */ true));
    }

    private boolean hasCertainNeighbor(int token, int step) {
        int neighbor = token + step;
        Sentence sentence = removed.getSentence(token);
        return sentence.firstToken() <= neighbor && neighbor < sentence.endToken() && isCertainMatch(neighbor);
    }

    private boolean isCertainMatch(int removedToken) {
        return matches[removedToken] >= 0 && !phraseMatches.get(removedToken) && !weakMatches.get(removedToken);
    }

    private long[] getUncertainInserts() {
        if (uncertainInserts == null) {
            var certainInserts = new BitSet();
            IntStream.range(0, matches.length)
                    .filter(this::isCertainMatch)
                    .forEach(token -> certainInserts.set(matches[token]));
            uncertainInserts = IntStream.range(0, inserted.size())
                    .filter(token -> !certainInserts.get(token))
                    .mapToLong(token -> computeSeedKey(inserted, token, 1) | token)
                    .toArray();
            Arrays.sort(uncertainInserts);
        }
        return uncertainInserts;
    }

    /** Counts the content words that the sentences of {@code block} share, equal neighbors twice. Returns 0 if it is no move. */
    private int scoreCopy(Block block) {
        Sentence source = removed.getSentence(block.removedToken());
        Sentence target = inserted.getSentence(block.insertedToken());
        for (int offset = 0; offset < block.tokenCount(); offset++) {
            if (!hasEqualToken(block, offset)) {
                return 0;
            }
        }
        if (source.passage().start() == target.passage().start()) {
            return 0;
        }
        boolean isWholeInsert = target.getTokenCount() <= block.tokenCount() + MAX_ADDED_TOKEN_COUNT;
        if (!isWholeInsert && isIsolatedFunctionWord(block)) {
            return 0;
        }
        return 1
                + countSharedWords(removed.listContentHashes(source), inserted.listContentHashes(target))
                + (isWholeInsert ? 1 : 0)
                + (hasEqualToken(block, -1) ? 1 : 0)
                + (hasEqualToken(block, block.tokenCount()) ? 1 : 0);
    }

    /** Returns whether {@code block} is one function word without an equal neighbor, in sentences that share no other stem. */
    private boolean isIsolatedFunctionWord(Block block) {
        return block.tokenCount() == 1
                && !removed.isContentWord(block.removedToken())
                && !hasEqualToken(block, -1)
                && !hasEqualToken(block, 1)
                && countSharedWords(
                                removed.listOtherStemHashes(block.removedToken()),
                                inserted.listOtherStemHashes(block.insertedToken()))
                        == 0;
    }

    private boolean hasEqualToken(Block block, int offset) {
        meter.addCost(1);
        return removed.sharesRange(block.removedToken(), block.removedToken() + offset)
                && inserted.sharesRange(block.insertedToken(), block.insertedToken() + offset)
                && removed.getHash(block.removedToken() + offset) == inserted.getHash(block.insertedToken() + offset);
    }

    private Copy createCopy(int first, int last) {
        meter.addBytes(Copy.HEAP_BYTES);
        Passage target = inserted.getSentence(matches[first]).passage();
        boolean isMoved = target.start() != removed.getSentence(first).passage().start();
        return new Copy(
                removed.getStart(first),
                removed.getEnd(last),
                inserted.getStart(matches[first]),
                inserted.getEnd(matches[last]),
                target,
                isMoved,
                isMoved && phraseMatches.nextClearBit(first) > last,
                !weakMatches.get(first) && !weakMatches.get(last));
    }

    private int findMatchedToken(int firstToken, int endToken) {
        int token = firstToken;
        while (token < endToken && matches[token] < 0) {
            token++;
        }
        return token;
    }

    private boolean isNextMatch(int insertedToken, int laterToken) {
        return inserted.sharesRange(insertedToken, laterToken)
                && matchedInserts.nextSetBit(insertedToken + 1) == laterToken;
    }

    private void addRemovedTokens(Side side, List<Passage> passages, LongPredicate isRelevant) {
        for (Passage passage : passages) {
            for (WordChange change : passage.listChanges(side)) {
                removed.addRange(change.start(), change.end(), passage, isRelevant);
            }
        }
    }

    private void addInsertedTokens(Side side, List<Passage> passages, LongPredicate isRelevant) {
        for (Passage passage : passages) {
            for (WordChange change : passage.listChanges(side)) {
                inserted.addRange(change.sideStart(), change.sideEnd(), passage, isRelevant);
            }
        }
    }

    /** Matches blocks of at least {@code seedTokenCount} tokens. Among equal ones it prefers the one after the last match. */
    private void matchBlocks(int seedTokenCount) {
        long[] seeds = indexSeeds(0, removed.size(), seedTokenCount);
        int expectedToken = 0;
        int unmatchedCount = 0;
        for (int last = 0; last < inserted.size() && seeds.length > 0; last++) {
            if (!inserted.sharesRange(last, last - 1)) {
                unmatchedCount = 0;
                expectedToken =
                        removed.findToken(inserted.getSentence(last).passage().start());
            }
            unmatchedCount = matchedInserts.get(last) ? 0 : unmatchedCount + 1;
            if (unmatchedCount >= seedTokenCount) {
                expectedToken = matchBlock(seeds, last + 1 - seedTokenCount, seedTokenCount, expectedToken);
            }
        }
    }

    /** Returns the removed token after the block that it has matched, or {@code expectedToken}. */
    private int matchBlock(long[] seeds, int insertedToken, int seedTokenCount, int expectedToken) {
        long key = computeSeedKey(inserted, insertedToken, seedTokenCount);
        int nearestIndex = findSeedIndex(seeds, key | expectedToken);
        for (int attempt = 0; attempt < MAX_CANDIDATE_COUNT; attempt++) {
            int index = nearestIndex + (attempt % 2 == 0 ? attempt / 2 : -1 - attempt / 2);
            if (hasKey(seeds, index, key)) {
                Block block = extendBlock((int) seeds[index], insertedToken);
                if (block.tokenCount() >= seedTokenCount && isSignificant(block, MIN_PHRASE_WORD_COUNT)) {
                    phraseMatches.set(
                            block.removedToken(),
                            block.removedToken() + block.tokenCount(),
                            !isSignificant(block, MIN_DISTINCT_WORD_COUNT));
                    for (int offset = 0; offset < block.tokenCount(); offset++) {
                        addMatch(block.removedToken() + offset, block.insertedToken() + offset);
                    }
                    return block.removedToken() + block.tokenCount();
                }
            }
        }
        return expectedToken;
    }

    /** Matches the remaining equal tokens of the passage of {@code firstToken} in order, and returns the token after it. */
    private int matchWithinPassage(int firstToken) {
        Passage passage = inserted.getSentence(firstToken).passage();
        long[] seeds = indexSeeds(removed.findToken(passage.start()), removed.findToken(passage.end()), 1);
        // At the first seed of each key.
        var usedCounts = new int[seeds.length + 1];
        int token = firstToken;
        for (; token < inserted.size() && inserted.getSentence(token).passage().start() == passage.start(); token++) {
            if (!matchedInserts.get(token)) {
                long key = computeSeedKey(inserted, token, 1);
                int firstIndex = findSeedIndex(seeds, key);
                int index = firstIndex + usedCounts[firstIndex];
                if (hasKey(seeds, index, key) && canMatch((int) seeds[index], token)) {
                    usedCounts[firstIndex]++;
                    addMatch((int) seeds[index], token);
                    weakMatches.set((int) seeds[index]);
                }
            }
        }
        return token;
    }

    /** Returns each window of unmatched removed tokens as its key and, in the low half, its first token, in ascending order. */
    private long[] indexSeeds(int firstToken, int endToken, int seedTokenCount) {
        meter.addScanCost(endToken - firstToken);
        var seeds = new long[endToken - firstToken];
        int seedCount = 0;
        int unmatchedCount = 0;
        for (int last = firstToken; last < endToken; last++) {
            unmatchedCount = matches[last] >= 0 ? 0 : removed.sharesRange(last, last - 1) ? unmatchedCount + 1 : 1;
            if (unmatchedCount >= seedTokenCount) {
                int token = last + 1 - seedTokenCount;
                seeds[seedCount++] = computeSeedKey(removed, token, seedTokenCount) | token;
            }
        }
        Arrays.sort(seeds, 0, seedCount);
        return Arrays.copyOf(seeds, seedCount);
    }

    /** Returns a hash in the high half. */
    private long computeSeedKey(TokenList tokens, int firstToken, int tokenCount) {
        meter.addCost(SEED_COST);
        long hash = 0;
        for (int token = firstToken; token < firstToken + tokenCount; token++) {
            hash = (hash + tokens.getHash(token)) * 0x9E3779B97F4A7C15L;
        }
        return hash >> Integer.SIZE << Integer.SIZE;
    }

    private static int findSeedIndex(long[] seeds, long seed) {
        int match = Arrays.binarySearch(seeds, seed);
        return match >= 0 ? match : -match - 1;
    }

    private static boolean hasKey(long[] seeds, int index, long key) {
        return index >= 0 && index < seeds.length && seeds[index] >> Integer.SIZE == key >> Integer.SIZE;
    }

    private Block extendBlock(int removedToken, int insertedToken) {
        int laterCount = countEqualTokens(removedToken, insertedToken, 1);
        int earlierCount = Math.max(0, countEqualTokens(removedToken, insertedToken, -1) - 1);
        meter.addCost(1L + earlierCount + laterCount);
        return new Block(removedToken - earlierCount, insertedToken - earlierCount, earlierCount + laterCount);
    }

    private int countEqualTokens(int removedToken, int insertedToken, int step) {
        int offset = 0;
        while (removed.sharesRange(removedToken, removedToken + offset)
                && inserted.sharesRange(insertedToken, insertedToken + offset)
                && canMatch(removedToken + offset, insertedToken + offset)) {
            offset += step;
        }
        return Math.abs(offset);
    }

    private boolean canMatch(int removedToken, int insertedToken) {
        return matches[removedToken] < 0
                && !matchedInserts.get(insertedToken)
                && removed.getHash(removedToken) == inserted.getHash(insertedToken);
    }

    private void addMatch(int removedToken, int insertedToken) {
        matches[removedToken] = insertedToken;
        matchedInserts.set(insertedToken);
    }

    /** Returns whether {@code block} has {@code minWordCount} words, is a whole sentence, or is in similar sentences. */
    private boolean isSignificant(Block block, int minWordCount) {
        int first = block.removedToken();
        int endToken = first + block.tokenCount();
        Sentence source = removed.getSentence(first + block.tokenCount() / 2);
        Sentence target = inserted.getSentence(block.insertedToken() + block.tokenCount() / 2);
        return (removed.getEnd(endToken - 1) - removed.getStart(first) >= MIN_MOVED_LENGTH
                        && (removed.countWords(first, endToken) >= minWordCount
                                || block.tokenCount() >= Math.min(source.getTokenCount(), target.getTokenCount())))
                || areSimilar(source, target);
    }

    /** Returns whether two sentences share at least two words and half of their words, and half without function words too. */
    private boolean areSimilar(Sentence source, Sentence target) {
        return shareHalfOfWords(removed.listSortedWordHashes(source), inserted.listSortedWordHashes(target), 2)
                && shareHalfOfWords(removed.listContentHashes(source), inserted.listContentHashes(target), 0);
    }

    private static boolean shareHalfOfWords(long[] words, long[] otherWords, int minCount) {
        int sharedCount = countSharedWords(words, otherWords);
        return sharedCount >= minCount && 4 * sharedCount >= words.length + otherWords.length;
    }

    private static int countSharedWords(long[] words, long[] otherWords) {
        int sharedCount = 0;
        for (int index = 0, otherIndex = 0; index < words.length && otherIndex < otherWords.length; ) {
            int order = Long.compare(words[index], otherWords[otherIndex]);
            sharedCount += order == 0 ? 1 : 0;
            index += order <= 0 ? 1 : 0;
            otherIndex += order >= 0 ? 1 : 0;
        }
        return sharedCount;
    }
}
