import { isValidAttribute } from "@lattice-docs/client";
import { normalizeLink } from "../binding/schema.js";
import type { Style } from "./html-styles.js";
import type { WordReport } from "./restore-words.js";

/** Content that the schema cannot hold as the source has it. */
export interface PasteConversion {
  /** A sentence for the user. */
  readonly message: string;
  /** Whether the element's content is omitted, rather than pasted as ordinary text. */
  readonly dropsContent: boolean;
  /** Absent if the converter itself detects the conversion. */
  readonly matches?: (element: Element, style: Style) => boolean;
}

/** Word's comments, then those of LibreOffice and of pages that Google Docs exports. */
const COMMENT_SELECTOR = [
  ".msocomanchor, .msocomoff, .msocomtxt, .MsoCommentText, a[href^='#_msocom']",
  "comment, a[href^='#cmnt'], div:has(> p > a[href^='#cmnt_ref'])",
].join(", ");

/** Markdown writes strikethrough as a bare `<del>`. A tracked one has metadata, or is in a redline or a page of Word. */
const DELETION_SELECTOR = [
  ".msoDel, .TrackChangeTextDeletion, del:is([cite], [datetime])",
  "body:has(ins, [class^=Mso], [style*='mso-'], o\\:p) del:not([data-suggestion])",
].join(", ");

/** Returns the image that `element` embeds. Any other source would have to be fetched. */
export function readImageSource(element: Element): string | null {
  const source = element.localName === "img" ? element.getAttribute("src")?.replace(/\s/g, "") : undefined;
  return isValidAttribute("image", source) ? source! : null;
}

export const WIDE_TABLES: PasteConversion = {
  message: "The cells of a table of more than 63 columns or 8 levels became paragraphs.",
  dropsContent: false,
};

export const DROPPED_FILES: PasteConversion = {
  message: "Images and embedded files were left out.",
  dropsContent: true,
  matches: (element) =>
    element.matches("img, svg, video, audio, canvas, iframe, object, embed") && readImageSource(element) === null,
};

/** LibreOffice's notes, those of pages that Google Docs exports, and those of web pages. Word's have a style. */
const NOTE_SELECTOR = [
  "div[id^=sdfootnote], div[id^=sdendnote], div:has(> p > a[href^='#ftnt_ref'])",
  "[role=doc-footnote], [role=doc-endnotes], :is(section, div, aside).footnotes",
].join(", ");

export const NOTES: PasteConversion = {
  message: "Footnotes and endnotes whose marks were not copied became paragraphs.",
  dropsContent: false,
  matches: (element, style) => /^(foot|end)note/.test(style.get("mso-element") ?? "") || element.matches(NOTE_SELECTOR),
};

export const LITERAL_LABELS: PasteConversion = {
  message: "Some numbers and labels became ordinary text, which is not renumbered.",
  dropsContent: false,
};

export const APPROXIMATE_LABELS: PasteConversion = {
  message: "Some list labels were not in the clipboard and were replaced by numbers, so check them.",
  dropsContent: false,
};

export const UNKNOWN_LIST_START: PasteConversion = {
  message: "The clipboard does not say how the first list was numbered, so check its labels.",
  dropsContent: false,
};

export const UNCERTAIN_GAPS: PasteConversion = {
  message: "The page's layout positioned some parts of words or numbers, so check the spaces in them.",
  dropsContent: false,
};

export const UNKNOWN_SYMBOLS: PasteConversion = {
  message: "Some symbols depend on their font, so check them.",
  dropsContent: false,
};

export const ACCEPTED_CHANGES: PasteConversion = {
  message: "LibreOffice copies tracked changes as if they were accepted, so check whether the source has any.",
  dropsContent: false,
};

export const PDF_FORMATS: PasteConversion = {
  message: "A copy from a PDF has no formats, so check for struck text, tracked changes and superscripts.",
  dropsContent: false,
};

export const UNKNOWN_FORMATS: PasteConversion = {
  message:
    "The clipboard has only plain text. If it is from a PDF, check for struck text, tracked changes and superscripts.",
  dropsContent: false,
};

export const JOINED_LINES: PasteConversion = {
  message: "Wrapped lines were joined, so check the paragraphs.",
  dropsContent: false,
};

export const HIDDEN_TEXT: PasteConversion = {
  message: "Hidden text was left out.",
  dropsContent: true,
  matches: (element, style) =>
    (style.get("mso-hide") === "all" || isHidden(style)) && element.textContent.trim() !== "",
};

const CONVERSIONS: readonly PasteConversion[] = [
  {
    message: "Comments were left out.",
    dropsContent: true,
    matches: (element, style) =>
      element.matches(COMMENT_SELECTOR) ||
      style.get("mso-special-character") === "comment" ||
      /^comment/.test(style.get("mso-element") ?? ""),
  },
  {
    message: "Tracked deletions were left out.",
    dropsContent: true,
    matches: (element) => element.matches(DELETION_SELECTOR) || isDeletedRow(element),
  },
  {
    message: "Tracked insertions became ordinary text.",
    dropsContent: false,
    matches: (element) => element.matches("ins, .msoIns, .TrackChangeTextInsertion"),
  },
  HIDDEN_TEXT,
  DROPPED_FILES,
  NOTES,
  {
    message: "Formulas became plain text, so check them.",
    dropsContent: false,
    matches: (element) => element.localName === "math",
  },
  {
    message: "Browsers may copy the initial values of form fields, so check them.",
    dropsContent: false,
    matches: (element) => element.matches("select, textarea, input:not([type=hidden], [type=password])"),
  },
  {
    message: "Links other than to web and email addresses became ordinary text.",
    dropsContent: false,
    matches: (element) =>
      element.matches("a[href]:not([href^='#'])") && normalizeLink(element.getAttribute("href")!) === null,
  },
];

export function isHidden(style: Style): boolean {
  return style.get("display") === "none" || style.get("visibility") === "hidden";
}

function isDeletedRow(element: Element): boolean {
  if (element.localName !== "tr" || !element.querySelector(DELETION_SELECTOR)) return false;
  const hasLiveContent = (node: Node): boolean =>
    node instanceof Element
      ? !node.matches(DELETION_SELECTOR) && (node.matches("input, img") || [...node.childNodes].some(hasLiveContent))
      : node instanceof Text && node.data.trim() !== "";
  return !hasLiveContent(element);
}

export function findConversion(element: Element, style: Style): PasteConversion | undefined {
  return CONVERSIONS.find(({ matches }) => matches?.(element, style));
}

const MAX_EXAMPLE_COUNT = 5;
/** The first characters of a longer passage. */
const PASSAGE_START = /^(.{40}).+/su;

export function formatExamples(items: readonly string[]): string {
  const examples = items.slice(0, MAX_EXAMPLE_COUNT);
  if (items.length > examples.length) examples.push(`and ${items.length - examples.length} more`);
  return examples.join(", ");
}

export function describeWordReport({ restoredPassages, omittedPassages }: WordReport): PasteConversion[] {
  const describePassages = (introduction: string, passages: readonly string[]) => {
    const quotations = passages.map((passage) => `“${passage.replace(PASSAGE_START, "$1…").replace(/\s+/g, " ")}”`);
    return passages.length > 0
      ? [{ message: `${introduction}: ${formatExamples(quotations)}.`, dropsContent: false }]
      : [];
  };
  return [
    ...describePassages(
      "Some words were taken from the clipboard's plain text, so check their formats",
      restoredPassages,
    ),
    ...describePassages("The clipboard's plain text has other words, which were left out", omittedPassages),
  ];
}
