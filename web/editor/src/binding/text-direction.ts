const RIGHT_TO_LEFT_LETTER = /[\p{sc=Hebrew}\p{sc=Arabic}\p{sc=Syriac}\p{sc=Thaana}\p{sc=Nko}\p{sc=Adlam}]/u;
const WORD = /\p{L}[\p{L}\p{M}]*/gu;

/**
 * Returns the `dir` attribute for a line: the direction of most of its words. "auto" follows the
 * first letter, so it would display a Hebrew sentence that starts with a Latin name from left to right.
 */
export function getTextDirection(text: string): "ltr" | "rtl" | "auto" {
  if (!RIGHT_TO_LEFT_LETTER.test(text)) return "auto";
  let balance = 0;
  for (const [word] of text.matchAll(WORD)) balance += RIGHT_TO_LEFT_LETTER.test(word) ? 1 : -1;
  return balance === 0 ? "auto" : balance > 0 ? "rtl" : "ltr";
}
