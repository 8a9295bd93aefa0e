// Normalizes a source's plain text, and corrects its HTML by that text.
import { normalizeText } from "@lattice-docs/client";
import { Fragment, type Node } from "prosemirror-model";
import { schema, SOFT_BREAK } from "../binding/schema.js";

/** What a browser or an operating system puts around the HTML of a source. */
const CLIPBOARD_WRAPPER = /<\/?(html|head|body|meta)\b[^<>]*>|<!--(Start|End)Fragment-->|[\s\0]+/gi;

/** Word and Google Docs write a soft break in plain text as a vertical tab. */
export function normalizePlainText(text: string): string {
  return normalizeText(text.replaceAll("\v", SOFT_BREAK).replaceAll("\u2029", "\n"));
}

/** Returns whether `html` is `text` without escapes or markup, as Chromium's PDF viewer writes it. */
export function isUnescapedText(html: string, text: string): boolean {
  const content = html.replace(CLIPBOARD_WRAPPER, "");
  const isMarkup = /^\s*<[a-z]/i.test(content) && /<\/[a-z]\w*>\s*$/i.test(content);
  return text !== "" && !isMarkup && content === text.replace(CLIPBOARD_WRAPPER, "");
}

/** Returns whether `html` has a space other than indentation before its first and after its last character. */
function findEdgeSpaces(html: string): [hasLeadingSpace: boolean, hasTrailingSpace: boolean] {
  // NUL stands for markup. Word wraps its lines by writing a space as CRLF.
  const body = html.slice(Math.max(html.search(/<body\b/i), 0));
  const text = `\0${body.replace(/<[^<>]*>/g, "\0").replaceAll("\r\n", " ")}`;
  const blanked = text.replaceAll("\0", " ");
  const [start, end] = [blanked.length - blanked.trimStart().length, blanked.trimEnd().length];
  return [text.slice(0, start).includes("\0 "), /^\0* /.test(text.slice(end))];
}

/**
 * Returns `lines` with a space at each end at which both `html` and `text` have one. Either alone may be indentation: Word
 * indents its HTML, and Firefox its plain text.
 */
export function restoreEdgeSpaces(lines: readonly Node[], html: string, text: string): Node[] {
  const [hasLeadingSpace, hasTrailingSpace] = findEdgeSpaces(html);
  return lines.map((line, index) => {
    let { content } = line;
    if (index === 0 && hasLeadingSpace && text.startsWith(" ") && /^\S/.test(line.textContent)) {
      content = Fragment.from(schema.text(" ", line.firstChild!.marks)).append(content);
    }
    if (
      index === lines.length - 1 &&
      hasTrailingSpace &&
      /^ \r?\n?$/.test(text.slice(text.lastIndexOf(" "))) &&
      !/\s$/.test(line.textContent)
    ) {
      content = content.append(Fragment.from(schema.text(" ", line.lastChild?.marks)));
    }
    return line.copy(content);
  });
}
