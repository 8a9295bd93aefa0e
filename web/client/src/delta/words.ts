/** A letter, a digit or a separator inside a number. In scripts without spaces, each character stands alone. */
const WORD_CHARACTER = /(?![\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}])[\p{L}\p{M}\p{N}]|(?<=\p{N})[.,'’](?=\p{N})/u;
const WORD_CHARACTER_AT_INDEX = new RegExp(WORD_CHARACTER, "uy");

function isInWord(text: string, offset: number): boolean {
  WORD_CHARACTER_AT_INDEX.lastIndex = offset;
  return offset >= 0 && WORD_CHARACTER_AT_INDEX.test(text);
}

export function hasWord(text: string): boolean {
  return WORD_CHARACTER.test(text);
}

export function startsWithWord(text: string): boolean {
  return isInWord(text, 0);
}

export function endsWithWord(text: string): boolean {
  return isInWord(text, text.length - 1);
}

/**
 * Returns the part of `restoredText` that `otherText`, which was inserted at the same index, repeats. The texts must be
 * equal, or one must consist of whole words of the other: `10` is no part of `100`.
 */
export function selectDuplicate(restoredText: string, otherText: string): [start: number, end: number] | null {
  const { length } = restoredText;
  if (restoredText === otherText) return [0, length];
  for (
    let offset = otherText.indexOf(restoredText);
    offset >= 0;
    offset = otherText.indexOf(restoredText, offset + 1)
  ) {
    if (hasWholeWordsAt(otherText, restoredText, offset)) return [0, length];
  }
  const offset = [0, length - otherText.length].find((start) => hasWholeWordsAt(restoredText, otherText, start));
  return offset === undefined ? null : [offset, offset + otherText.length];
}

function hasWholeWordsAt(text: string, part: string, offset: number): boolean {
  const isBoundary = (index: number) => !isInWord(text, index - 1) || !isInWord(text, index);
  return text.startsWith(part, offset) && isBoundary(offset) && isBoundary(offset + part.length) && hasWord(part);
}

/** Returns how far the first and the last word of `text` extend into the text `before` and `after` it. */
export function measureWordExtents(before: string, text: string, after: string): [before: number, after: number] {
  if (text === "") return [0, 0];
  const context = before + text + after;
  const measureExtent = (edgeOffset: number, step: number) => {
    let length = 0;
    while (isInWord(context, edgeOffset + step * length)) length++;
    return Math.max(length - 1, 0);
  };
  return [measureExtent(before.length, -1), measureExtent(before.length + text.length - 1, 1)];
}
