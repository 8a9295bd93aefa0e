package dev.lattice.docx.read;

import java.util.Map;

/**
 * What one part refers to, by relationship ID.
 *
 * @param links the targets of hyperlinks, as written
 * @param imagePaths the ZIP entries of images, or the empty string for one outside the file
 */
record PartRelationships(Map<String, String> links, Map<String, String> imagePaths) {}
