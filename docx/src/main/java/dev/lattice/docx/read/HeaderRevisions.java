package dev.lattice.docx.read;

import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.read.Styles.Style;
import dev.lattice.docx.xml.Element;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Accepts the tracked changes of a header or a footer, and removes its hidden text. The editor could show neither. */
public final class HeaderRevisions {
    /** Word refuses one of these that does not end in a paragraph. */
    private static final Set<String> PARAGRAPH_CONTAINERS = Set.of("hdr", "ftr", "tc", "txbxContent");

    private static final Pattern TRACKED_RANGE = Pattern.compile("(move|customXml)\\w+Range");

    private final Styles styles;
    private final Omissions omissions;
    private final Set<String> relationshipIds = new HashSet<>();

    private HeaderRevisions(Styles styles, Omissions omissions) {
        this.styles = styles;
        this.omissions = omissions;
    }

    /** @param part that of a {@link dev.lattice.docx.Template}. The result has only the links and images that remain in use */
    public static Element resolvePart(Element part, Styles styles, Omissions omissions) {
        var revisions = new HeaderRevisions(styles, omissions);
        return revisions
                .resolveChildren(part, styles.getParagraphStyle(""))
                .removeChildren(
                        child -> (child.name().equals("link") || child.name().equals("image"))
                                && !revisions.relationshipIds.contains(child.getAttribute("id")));
    }

    private Element resolveChildren(Element parent, Style outerStyle) {
        Style style = parent.name().equals("p")
                ? styles.getParagraphStyle(
                        parent.getChild("pPr").getChild("pStyle").getValue())
                : outerStyle;
        parent.attributes().forEach((name, value) -> {
            if (name.startsWith("r:")) {
                relationshipIds.add(value);
            }
        });
        List<Element> children = new ArrayList<>();
        for (Element child : parent.children()) {
            if (isDeleted(child) || TRACKED_RANGE.matcher(child.name()).lookingAt()) {
                omissions.addOmission(Omission.TRACKED_CHANGES);
            } else if (Revisions.isMark(child)) {
                omissions.addOmission(Omission.TRACKED_CHANGES);
                // The children of a change of properties are the earlier properties.
                children.addAll(
                        Revisions.isInsertion(child)
                                ? resolveChildren(child, style).children()
                                : List.of());
            } else if (child.name().equals("r") && isHidden(child, style)) {
                omissions.addOmissions(Omission.HIDDEN_TEXT, child.hasDescendant("t") ? 1 : 0);
                children.add(child.removeChildren(content -> !content.name().equals("fldChar")));
            } else {
                Element resolved = resolveChildren(child, style);
                if (!resolved.name().equals("tbl") || resolved.hasDescendant("tc")) {
                    children.add(resolved);
                }
            }
        }
        if (PARAGRAPH_CONTAINERS.contains(parent.name())
                && children.size() < parent.children().size()
                && (children.isEmpty()
                        || !children.get(children.size() - 1).name().equals("p"))) {
            children.add(Element.create("p", Map.of(), List.of()));
        }
        return parent.withChildren(children);
    }

    /** Returns whether {@code element} is a tracked deletion, or a run, row or cell that is marked as one. */
    private static boolean isDeleted(Element element) {
        return Revisions.isDeletion(element)
                || (List.of("r", "tr", "tc").contains(element.name())
                        && element.getChild(element.name() + "Pr").children().stream()
                                .anyMatch(Revisions::isDeletion));
    }

    private boolean isHidden(Element run, Style style) {
        return styles.resolveRun(style, Tracking.NONE, run.getChild("rPr"))
                .format()
                .hasEffect(Effect.HIDDEN);
    }
}
