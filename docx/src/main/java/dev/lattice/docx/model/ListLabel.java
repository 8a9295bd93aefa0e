package dev.lattice.docx.model;

/**
 * The number or bullet before a paragraph.
 *
 * @param listId shared by the paragraphs that are counted together
 * @param level from 0
 * @param separator between the label and the text
 */
public record ListLabel(int listId, int level, boolean isBullet, String text, String separator, RunFormat format) {}
