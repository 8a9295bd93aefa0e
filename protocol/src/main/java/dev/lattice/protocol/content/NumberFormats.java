package dev.lattice.protocol.content;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Writes a count in one of Word's number formats (ECMA-376, 17.18.59). The SDK's number-formats.ts implements the same. */
public final class NumberFormats {
    /** Word counts no further. */
    private static final int MAX_COUNT = 32_767;

    private static final List<String> ROMAN_DIGITS =
            List.of("m", "cm", "d", "cd", "c", "xc", "l", "xl", "x", "ix", "v", "iv", "i");
    private static final int[] ROMAN_VALUES = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};
    private static final String LATIN_LETTERS = "abcdefghijklmnopqrstuvwxyz";
    private static final String RUSSIAN_LETTERS = "абвгдежзиклмнопрстуфхцчшщыэюя";
    /** Formats with one character for each of the first counts. */
    private static final Map<String, String> SEQUENCES = Map.of(
            "decimalEnclosedCircle", "①②③④⑤⑥⑦⑧⑨⑩⑪⑫⑬⑭⑮⑯⑰⑱⑲⑳",
            "decimalEnclosedCircleChinese", "①②③④⑤⑥⑦⑧⑨⑩",
            "ideographTraditional", "甲乙丙丁戊己庚辛壬癸",
            "aiueoFullWidth", "アイウエオカキクケコサシスセソタチツテトナニヌネノ",
            "irohaFullWidth", "イロハニホヘトチリヌルヲワカヨタレソツネナラム",
            "ganada", "가나다라마바사아자차카타파하",
            "hebrew1", "אבגדהוזחטי",
            "hebrew2", "אבגדהוזחטיכלמנסעפצקרשת");

    private static final List<String> UNITS = List.of(
            ("zero one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen"
                            + " seventeen eighteen nineteen")
                    .split(" "));
    private static final List<String> TENS =
            List.of("twenty thirty forty fifty sixty seventy eighty ninety".split(" "));
    private static final Map<String, String> IRREGULAR_ORDINALS = Map.of(
            "one", "first", "two", "second", "three", "third", "five", "fifth", "eight", "eighth", "nine", "ninth",
            "twelve", "twelfth");

    private NumberFormats() {}

    /** Returns a decimal number if {@code format} is unknown, or cannot write {@code count}. */
    public static String formatCount(int count, String format) {
        return findText(count, format).orElseGet(() -> Integer.toString(count));
    }

    /** Returns whether {@link #formatCount} gives the text that Word shows in English. */
    public static boolean isSupported(int count, String format) {
        return findText(count, format).isPresent();
    }

    private static Optional<String> findText(int count, String format) {
        String decimal = Integer.toString(count);
        if (format.equals("none") || format.equals("bullet")) {
            return Optional.of("");
        }
        if (count < 0 || count > MAX_COUNT) {
            return Optional.of(decimal).filter(text -> format.equals("decimal"));
        }
        return Optional.ofNullable(
                switch (format) {
                    case "decimal", "decimalHalfWidth" -> decimal;
                    case "decimalZero" -> padNumber(decimal, 2);
                    case "decimalZero3" -> padNumber(decimal, 3);
                    case "decimalZero4" -> padNumber(decimal, 4);
                    case "decimalZero5" -> padNumber(decimal, 5);
                    case "lowerRoman" -> formatRoman(count);
                    case "upperRoman" -> formatRoman(count).toUpperCase(Locale.ROOT);
                    case "lowerAlphabetic" -> formatAlphabetic(count);
                    case "upperAlphabetic" -> formatAlphabetic(count).toUpperCase(Locale.ROOT);
                    case "lowerLetter" -> repeatSymbol(LATIN_LETTERS, count);
                    case "upperLetter" -> repeatSymbol(LATIN_LETTERS, count).toUpperCase(Locale.ROOT);
                    case "russianLower" -> repeatSymbol(RUSSIAN_LETTERS, count);
                    case "russianUpper" -> repeatSymbol(RUSSIAN_LETTERS, count).toUpperCase(Locale.ROOT);
                    case "chicago" -> repeatSymbol("*†‡§", count);
                    case "hex" -> Integer.toHexString(count).toUpperCase(Locale.ROOT);
                    case "numberInDash" -> "- " + decimal + " -";
                    case "decimalFullWidth", "decimalFullWidth2" -> replaceDigits(decimal, "０１２３４５６７８９");
                    case "ideographDigital" -> replaceDigits(decimal, "〇一二三四五六七八九");
                    case "hindiNumbers" -> replaceDigits(decimal, "०१२३४५६७८९");
                    case "thaiNumbers" -> replaceDigits(decimal, "๐๑๒๓๔๕๖๗๘๙");
                    case "chineseCounting",
                            "chineseCountingThousand",
                            "japaneseCounting",
                            "taiwaneseCounting",
                            "taiwaneseCountingThousand" -> count < 100 ? formatIdeographs(count) : null;
                    case "ordinal" -> decimal + getOrdinalSuffix(count);
                    case "cardinalText" -> capitalizeText(spellCardinal(count));
                    case "ordinalText" -> capitalizeText(spellOrdinal(count));
                    default -> {
                        String sequence = SEQUENCES.getOrDefault(format, "");
                        yield count >= 1 && count <= sequence.length() ? sequence.substring(count - 1, count) : null;
                    }
                });
    }

    private static String formatRoman(int count) {
        var numeral = new StringBuilder();
        int remainder = count;
        for (int index = 0; index < ROMAN_VALUES.length; index++) {
            numeral.append(ROMAN_DIGITS.get(index).repeat(remainder / ROMAN_VALUES[index]));
            remainder %= ROMAN_VALUES[index];
        }
        return numeral.toString();
    }

    /** Counts a to z, then aa, ab and so on. */
    private static String formatAlphabetic(int count) {
        int letterCount = LATIN_LETTERS.length();
        return count == 0
                ? ""
                : formatAlphabetic((count - 1) / letterCount) + LATIN_LETTERS.charAt((count - 1) % letterCount);
    }

    private static String padNumber(String decimal, int length) {
        return "0".repeat(Math.max(0, length - decimal.length())) + decimal;
    }

    /** Counts a to z, then aa, bb and so on. */
    private static String repeatSymbol(String symbols, int count) {
        return count == 0
                ? ""
                : String.valueOf(symbols.charAt((count - 1) % symbols.length()))
                        .repeat((count - 1) / symbols.length() + 1);
    }

    private static String replaceDigits(String decimal, String digits) {
        var text = new StringBuilder();
        decimal.chars().forEach(digit -> text.append(digits.charAt(digit - '0')));
        return text.toString();
    }

    private static String formatIdeographs(int count) {
        String digits = "〇一二三四五六七八九";
        String tens = (count >= 20 ? digits.substring(count / 10, count / 10 + 1) : "") + (count >= 10 ? "十" : "");
        return count >= 10 && count % 10 == 0 ? tens : tens + digits.charAt(count % 10);
    }

    private static String getOrdinalSuffix(int count) {
        return count % 100 / 10 == 1 || count % 10 > 3
                ? "th"
                : List.of("th", "st", "nd", "rd").get(count % 10);
    }

    private static String spellCardinal(int count) {
        if (count < UNITS.size()) {
            return UNITS.get(count);
        }
        if (count < 100) {
            return TENS.get(count / 10 - 2) + (count % 10 == 0 ? "" : "-" + UNITS.get(count % 10));
        }
        int unit = count < 1_000 ? 100 : 1_000;
        return spellCardinal(count / unit)
                + (unit == 100 ? " hundred" : " thousand")
                + (count % unit == 0 ? "" : " " + spellCardinal(count % unit));
    }

    private static String spellOrdinal(int count) {
        String cardinal = spellCardinal(count);
        int wordIndex = Math.max(cardinal.lastIndexOf(' '), cardinal.lastIndexOf('-')) + 1;
        String word = cardinal.substring(wordIndex);
        return cardinal.substring(0, wordIndex)
                + IRREGULAR_ORDINALS.getOrDefault(word, word.replaceAll("y$", "ie") + "th");
    }

    private static String capitalizeText(String text) {
        return Character.toUpperCase(text.charAt(0)) + text.substring(1);
    }
}
