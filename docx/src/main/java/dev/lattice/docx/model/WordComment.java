package dev.lattice.docx.model;

import java.util.regex.Pattern;

/**
 * One entry of the part {@code comments}.
 *
 * @param parentId the ID of the comment that it replies to, or empty
 * @param timeMillis 0 if the file has no valid date
 */
public record WordComment(String id, String parentId, String author, long timeMillis, String text, boolean isDone) {
    private static final Pattern PRIVATE_AUTHOR = Pattern.compile("(.*) \\(private to .+\\)");

    /** Returns the author of a private comment as Word shows it. A file has no other way to mark one. */
    public static String formatPrivateAuthor(String name, String side) {
        return name + " (private to " + side + ")";
    }

    public boolean isPrivate() {
        return PRIVATE_AUTHOR.matcher(author).matches();
    }

    /** Returns the author without the mark of a private comment. */
    public String getName() {
        return PRIVATE_AUTHOR.matcher(author).replaceFirst("$1");
    }
}
