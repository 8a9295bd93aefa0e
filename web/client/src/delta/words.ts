/** A letter, a digit or a separator inside a number. In scripts without spaces, each character stands alone. */
const WORD_CHARACTER = /(?![\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}])[\p{L}\p{M}\p{N}]|(?<=\p{N})[.,'’](?=\p{N})/u;
const WORD_CHARACTER_AT_INDEX = new RegExp(WORD_CHARACTER, "uy");
const ONE_WORD = new RegExp(`^(?:${WORD_CHARACTER.source})+$`, "u");
const WORDS = new RegExp(`(?:${WORD_CHARACTER.source}){1,64}|\\p{L}`, "gu");
const TOKENS = new RegExp(`(?:${WORD_CHARACTER.source}){1,64}|\\S`, "gu");
/** Keeps a search in repetitive text linear. */
const MAX_OCCURRENCE_COUNT = 64;

/** A word, or one other character that is not whitespace. */
export interface Token {
  readonly text: string;
  readonly start: number;
  readonly end: number;
}

/** @param firstIndex the index of `text`, which is added to each token's range */
export function listTokens(text: string, firstIndex: number): Token[] {
  return Array.from(text.matchAll(TOKENS), ({ 0: token, index }) => ({
    text: token,
    start: firstIndex + index,
    end: firstIndex + index + token.length,
  }));
}

function isInWord(text: string, offset: number): boolean {
  WORD_CHARACTER_AT_INDEX.lastIndex = offset;
  return offset >= 0 && WORD_CHARACTER_AT_INDEX.test(text);
}

export function isWordBoundary(text: string, offset: number): boolean {
  return !isInWord(text, offset - 1) || !isInWord(text, offset);
}

export function hasWord(text: string): boolean {
  return WORD_CHARACTER.test(text);
}

export function isOneWord(text: string): boolean {
  return ONE_WORD.test(text);
}

export function startsWithWord(text: string): boolean {
  return isInWord(text, 0);
}

export function endsWithWord(text: string): boolean {
  return isInWord(text, text.length - 1);
}

/**
 * Returns whether `otherText`, which was inserted at the index of `restoredText`, restores that text too. It must be equal,
 * because typed text can contain the same words by chance. The restore of a version may contain it as whole words.
 */
export function restoresText(otherText: string, restoredText: string, isVersionRestore: boolean): boolean {
  if (otherText === restoredText) return true;
  if (!isVersionRestore || !hasWord(restoredText)) return false;
  for (let count = 0, offset = -1; count < MAX_OCCURRENCE_COUNT; count++) {
    offset = otherText.indexOf(restoredText, offset + 1);
    if (offset < 0) break;
    if (isWordBoundary(otherText, offset) && isWordBoundary(otherText, offset + restoredText.length)) return true;
  }
  return false;
}

export function haveCommonWord(left: string, right: string): boolean {
  const leftWords = new Set(left.match(WORDS));
  return right.match(WORDS)?.some((word) => leftWords.has(word)) ?? false;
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
