package dev.lattice.docx.read;

import dev.lattice.docx.xml.Element;
import java.util.stream.Collectors;

/** Writes an equation on one line, with the parentheses that keep its meaning: {@code (a+b)/c}. */
final class Equations {
    private Equations() {}

    static String formatEquation(Element element) {
        return switch (element.name()) {
            case "m:t", "t", "delText" -> element.text();
            case "del", "moveFrom" -> "[deleted: " + formatChildren(element) + "]";
            case "m:f" -> formatOperand(element, "m:num") + "/" + formatOperand(element, "m:den");
            case "m:sSup", "m:sSub", "m:sSubSup" -> formatOperand(element, "m:e") + formatScripts(element);
            case "m:sPre" -> formatScripts(element) + formatOperand(element, "m:e");
            case "m:limLow" -> formatOperand(element, "m:e") + "_" + formatOperand(element, "m:lim") + " ";
            case "m:limUpp" -> formatOperand(element, "m:e") + "^" + formatOperand(element, "m:lim") + " ";
            case "m:func" -> formatChildren(element.getChild("m:fName")) + " " + formatOperand(element, "m:e");
            case "m:rad" -> {
                String degree = formatOperand(element, "m:deg");
                String radicand = formatOperand(element, "m:e");
                yield degree.isEmpty() ? "√" + radicand : radicand + "^(1/" + degree + ")";
            }
            case "m:nary" ->
                getCharacter(element, "m:chr", "∫") + formatScripts(element) + " " + formatOperand(element, "m:e");
            case "m:acc" -> formatOperand(element, "m:e") + getCharacter(element, "m:chr", "\u0302");
            case "m:d" ->
                getCharacter(element, "m:begChr", "(")
                        + joinChildren(element, "m:e", getCharacter(element, "m:sepChr", "|"))
                        + getCharacter(element, "m:endChr", ")");
            case "m:m" -> "[" + joinChildren(element, "m:mr", "; ") + "]";
            case "m:mr" -> joinChildren(element, "m:e", ", ");
            case "m:eqArr" -> joinChildren(element, "m:e", "; ");
            case "m:oMathPara" -> joinChildren(element, "m:oMath", "; ");
            default -> formatChildren(element);
        };
    }

    private static String formatScripts(Element element) {
        String subscript = formatOperand(element, "m:sub");
        String superscript = formatOperand(element, "m:sup");
        return (subscript.isEmpty() ? "" : "_" + subscript) + (superscript.isEmpty() ? "" : "^" + superscript);
    }

    private static String formatOperand(Element element, String childName) {
        String text = formatChildren(element.getChild(childName));
        return text.length() <= 1 ? text : "(" + text + ")";
    }

    private static String getCharacter(Element element, String propertyName, String defaultValue) {
        String value = element.getChild(element.name() + "Pr")
                .getChild(propertyName)
                .attributes()
                .getOrDefault("val", defaultValue);
        return value.length() <= 2 ? value : defaultValue;
    }

    private static String formatChildren(Element element) {
        return element.children().stream().map(Equations::formatEquation).collect(Collectors.joining());
    }

    private static String joinChildren(Element element, String childName, String separator) {
        return element.getChildren(childName).stream()
                .map(Equations::formatEquation)
                .collect(Collectors.joining(separator));
    }
}
