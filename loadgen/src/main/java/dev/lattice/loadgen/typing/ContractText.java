package dev.lattice.loadgen.typing;

import dev.lattice.protocol.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Generates text that resembles a contract in vocabulary, structure, length and compressibility. */
public final class ContractText {
    /** Real contracts reach about ten times their median length. */
    private static final double MAX_LENGTH_TO_MEDIAN = 10.3;

    private static final String[] WORDS = """
            the the the the of of of and and to to or or in in any any shall shall by a such be with this that as for \
            Agreement Party Parties Seller Purchaser Company Closing Section Date Affiliate Services Schedule under \
            not all its other including without limitation written notice consent obligations rights pursuant hereto \
            respect provided reasonable material breach termination payment days within applicable law liability \
            warranty represents indemnify losses claims confidential information property accordance terms conditions \
            effective prior assign business amount interest period event required governing dispute waiver remedy \
            thereof, herein, agreement. law. notice, § 12.3 €250,000 “Effective” Société München naïve 合同 当事者 \
            договор 𠮷田 👍""".split(" ");

    /** With this share of invented terms, zstd leaves a third of a contract of 50,000 characters, as it does of real ones. */
    private static final double TERM_SHARE = 0.18;

    private static final int TERM_COUNT = 2000;
    private static final String CONSONANTS = "bcdfghlmnprstv";
    private static final String VOWELS = "aeiou";

    private static final String CORPUS = generateWords(new SplittableRandom(0), 1 << 21);

    /** Encoding each contract took a third of a preloader's CPU. */
    private static final class Utf8Corpus {
        static final byte[] BYTES = CORPUS.getBytes(StandardCharsets.UTF_8);

        /** The offset in {@link #BYTES} of each code point, by its index in the corpus. */
        static final int[] OFFSETS = new int[CORPUS.length() + 1];

        static {
            for (int index = 0; index < CORPUS.length(); index++) {
                char unit = CORPUS.charAt(index);
                OFFSETS[index + 1] =
                        OFFSETS[index] + (unit < 0x80 ? 1 : unit < 0x800 || Character.isSurrogate(unit) ? 2 : 3);
            }
        }
    }

    private ContractText() {}

    /** Returns about {@code length} UTF-16 code units without newlines, quotes or backslashes. */
    public static String drawPassage(RandomGenerator random, int length) {
        int start = random.nextInt(CORPUS.length() - length);
        return CORPUS.substring(alignToCodePoint(start), alignToCodePoint(start + length));
    }

    /** Draws the log-normal length of a document; the same ID always gets the same length. */
    public static int drawLength(String documentId, int medianCharacters, double sigma) {
        double factor = Math.exp(sigma * new SplittableRandom(documentId.hashCode()).nextGaussian());
        return (int) Math.max(1, medianCharacters * Math.min(factor, MAX_LENGTH_TO_MEDIAN));
    }

    /** Writes the JSON delta of a document of exactly {@code characters} code units: numbered clauses with bold titles. */
    public static ByteWriter writeContentJson(ByteWriter json, String documentId, int characters) {
        var random = new SplittableRandom(documentId.hashCode()).split();
        writeAscii(json, "{\"ops\":[{\"insert\":\"");
        int remaining = characters;
        while (remaining > 700) {
            remaining -= writePassage(json, random, 20);
            writeAscii(json, "\",\"attributes\":{\"bold\":true}},{\"insert\":\"");
            remaining -= writePassage(json, random, random.nextInt(60, 580)) + 1;
            writeAscii(json, "\"},{\"insert\":\"\\n\",\"attributes\":{\"block\":\"ordered\"");
            writeAscii(json, random.nextInt(4) == 0 ? "}},{\"insert\":\"" : ",\"indent\":1}},{\"insert\":\"");
        }
        remaining -= remaining > 2 ? writePassage(json, random, remaining - 2) : 0;
        return writeAscii(json, ".".repeat(remaining - 1) + "\\n\"}]}");
    }

    /** Writes the result of {@link #drawPassage} in UTF-8, and returns its length in code units. */
    private static int writePassage(ByteWriter target, RandomGenerator random, int length) {
        int unalignedStart = random.nextInt(CORPUS.length() - length);
        int start = alignToCodePoint(unalignedStart);
        int end = alignToCodePoint(unalignedStart + length);
        target.writeRaw(
                Utf8Corpus.BYTES, Utf8Corpus.OFFSETS[start], Utf8Corpus.OFFSETS[end] - Utf8Corpus.OFFSETS[start]);
        return end - start;
    }

    private static ByteWriter writeAscii(ByteWriter target, String text) {
        return target.writeRaw(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    private static int alignToCodePoint(int index) {
        return Character.isLowSurrogate(CORPUS.charAt(index)) ? index - 1 : index;
    }

    private static String generateWords(RandomGenerator random, int length) {
        String[] terms =
                Stream.generate(() -> generateTerm(random)).limit(TERM_COUNT).toArray(String[]::new);
        var text = new StringBuilder();
        while (text.length() < length) {
            String[] words = random.nextDouble() < TERM_SHARE ? terms : WORDS;
            // Squaring favours the common words at the start of the list.
            text.append(words[(int) (words.length * Math.pow(random.nextDouble(), 2))])
                    .append(' ');
        }
        return text.toString();
    }

    private static String generateTerm(RandomGenerator random) {
        var term = new StringBuilder();
        for (int count = random.nextInt(2, 5); count > 0; count--) {
            term.append(CONSONANTS.charAt(random.nextInt(CONSONANTS.length())))
                    .append(VOWELS.charAt(random.nextInt(VOWELS.length())));
        }
        return term.toString();
    }
}
