package dev.lattice.docx.read;

import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import java.util.Locale;
import java.util.Map;
import org.apache.poi.util.StringUtil;

/** Finds the characters that text displays. In a font such as Symbol or Wingdings, "£" is "≤". */
final class Symbols {
    /** Word writes a symbol as its byte in the font, or as that byte in this private-use block. */
    private static final int PRIVATE_BLOCK = 0xF000;

    private static final char UNKNOWN = '\uFFFD';

    /** For each font, pairs of a byte and its character: check boxes, check marks, arrows and bullets. */
    private static final Map<String, String> DINGBATS = Map.of(
            "wingdings", "o☐p☐q❑r❒¨☐x☒û✗ü✓ý☒þ☑l●n■u◆v❖§▪\u009F•¡○Ø➢ß←à→á↑â↓è➔ð⇨J☺L☹(☎*✉«★",
            "wingdings 2", "O✗P✓Q☒R☑S☒T☒£☐*☐\u0097•",
            "wingdings 3", "",
            "webdings", "a✓c☐r✗");

    private Symbols() {}

    /** Returns whether a symbol font shows a symbol of its own for {@code code}. */
    static boolean isFontCode(int code) {
        return code > ' ' && (code <= 0xFF || (Character.isBmpCodePoint(code) && isPrivateByte((char) code)));
    }

    static boolean isSymbolFont(String fontName) {
        return fontName.equalsIgnoreCase("symbol") || DINGBATS.containsKey(fontName.toLowerCase(Locale.ROOT));
    }

    /** Also replaces the control characters, which Word displays as spaces at most. */
    static String decodeText(String text, String fontName, Omissions omissions) {
        String font = fontName.length() > 16 ? "" : fontName.toLowerCase(Locale.ROOT);
        boolean isSymbolFont = isSymbolFont(font);
        char[] units = text.toCharArray();
        for (int index = 0; index < units.length; index++) {
            char unit = units[index];
            if (unit < ' ') {
                units[index] = unit == '\t' ? unit : ' ';
            } else if (isSymbolFont && (unit <= 0xFF || isPrivateByte(unit))) {
                units[index] = decodeByte(unit & 0xFF, font);
            }
            if (units[index] == UNKNOWN && unit != UNKNOWN) {
                omissions.addOmission(Omission.SYMBOLS);
            }
        }
        return new String(units);
    }

    /** Decodes a {@code sym} element or a SYMBOL field. */
    static String decodeSymbol(int code, String fontName, Omissions omissions) {
        boolean isCharacter = Character.isValidCodePoint(code) && Character.getType(code) != Character.SURROGATE;
        String text = isCharacter ? decodeText(Character.toString(code), fontName, omissions) : "";
        if (text.isEmpty() || isPrivateByte(text.charAt(0))) {
            omissions.addOmission(Omission.SYMBOLS);
            return String.valueOf(UNKNOWN);
        }
        return text;
    }

    private static boolean isPrivateByte(char unit) {
        return (unit & 0xFF00) == PRIVATE_BLOCK;
    }

    private static char decodeByte(int value, String font) {
        if (value == ' ' || value == '\u00A0') {
            return (char) value;
        }
        String pairs = DINGBATS.get(font);
        if (pairs == null) {
            char symbol = StringUtil.mapMsCodepointString(Character.toString(PRIVATE_BLOCK + value))
                    .charAt(0);
            return isPrivateByte(symbol) || symbol == ' ' ? UNKNOWN : symbol;
        }
        int index = pairs.indexOf(value);
        return index < 0 ? UNKNOWN : pairs.charAt(index + 1);
    }
}
