import { codePoint as findSymbol } from "dingbat-to-unicode";
import type { Style } from "./html-styles.js";

/** Word writes a symbol as its byte in the font, or as that byte in this private-use block. */
const FONT_BYTE = /[!-~\u00a1-\u00ff\uf020-\uf0ff]/g;

/** Returns the first name of the style's `font-family`. */
export function readFontName(style: Style): string | undefined {
  return style.get("font-family")?.split(",")[0]!.replace(/["']/g, "").trim();
}

/** Returns the characters that `text` displays in a font such as Symbol or Wingdings, where "£" is "≤". */
export function decodeSymbols(text: string, fontName: string): string {
  if (!/^(symbol|w(ing|eb)dings)/.test(fontName)) return text;
  return text.replace(FONT_BYTE, (byte) => findSymbol(fontName, byte.charCodeAt(0) & 0xff)?.string ?? byte);
}
