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
  return text !== "" && html.replace(CLIPBOARD_WRAPPER, "") === text.replace(CLIPBOARD_WRAPPER, "");
}

/** Returns `lines` with a space at each end at which `text` has one. In HTML, that space is equal to indentation. */
export function restoreEdgeSpaces(lines: readonly Node[], text: string): Node[] {
  return lines.map((line, index) => {
    let { content } = line;
    if (index === 0 && text.startsWith(" ") && /^\S/.test(line.textContent)) {
      content = Fragment.from(schema.text(" ", line.firstChild!.marks)).append(content);
    }
    if (
      index === lines.length - 1 &&
      /^ \r?\n?$/.test(text.slice(text.lastIndexOf(" "))) &&
      !/\s$/.test(line.textContent)
    ) {
      content = content.append(Fragment.from(schema.text(" ", line.lastChild?.marks)));
    }
    return line.copy(content);
  });
}
