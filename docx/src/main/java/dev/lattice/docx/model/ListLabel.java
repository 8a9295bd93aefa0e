package dev.lattice.docx.model;

import dev.lattice.protocol.content.Label;

/** The number or bullet before a paragraph. Its text may be empty. */
public record ListLabel(Label label, RunFormat format) {}
