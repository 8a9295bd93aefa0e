/** Letters and digits, with the separators inside a number. In scripts without spaces, each character stands alone. */
const WORD = /(?:(?![\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}])[\p{L}\p{M}\p{N}]|(?<=\p{N})[.,'’](?=\p{N}))+/gu;

/** Returns the word of `text` that includes the code unit at `offset`, as `[start, end)`. */
export function findWordAt(text: string, offset: number): [start: number, end: number] | null {
  for (const { 0: word, index } of text.matchAll(WORD)) {
    if (index > offset) break;
    if (offset < index + word.length) return [index, index + word.length];
  }
  return null;
}

export function hasWord(text: string): boolean {
  return text.search(WORD) >= 0;
}

export function startsWithWord(text: string): boolean {
  return hasWord(text.slice(0, 1));
}

export function endsWithWord(text: string): boolean {
  return hasWord(text.slice(-1));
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
  // Two code units on each side decide whether a separator is inside a number.
  const isBoundary = (index: number) => {
    const start = Math.max(index - 2, 0);
    const word = findWordAt(text.slice(start, index + 2), index - start);
    return word === null || word[0] === index - start;
  };
  return text.startsWith(part, offset) && isBoundary(offset) && isBoundary(offset + part.length) && hasWord(part);
}

/** Returns how far the first and the last word of `text` extend into the text `before` and `after` it. */
export function measureWordExtents(before: string, text: string, after: string): [before: number, after: number] {
  if (text === "") return [0, 0];
  const firstWord = findWordAt(before + (text + after).slice(0, 2), before.length);
  const ending = (before + text).slice(-2);
  const lastWord = findWordAt(ending + after, ending.length - 1);
  return [firstWord ? before.length - firstWord[0] : 0, lastWord ? lastWord[1] - ending.length : 0];
}
