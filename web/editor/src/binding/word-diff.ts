import { Delta, isSuggestedDeletion, splitWords } from "@lattice-docs/client";
import { alignLines, type TextPair } from "./line-alignment.js";

/** Bounds the time for one pair of texts, which is quadratic in the worst case. Also keeps codes below the surrogates. */
const MAX_WORD_COUNT = 10_000;
/** Bounds the time for all pairs, and keeps the edit below the SDK's limit of operations. */
const MAX_TOTAL_COST = 200_000;
/** A word costs 1, and 1 more for each this many words in its pair. */
const WORDS_PER_COST = 1000;

function getText(inserts: Delta): string {
  return inserts.ops.map(({ insert }) => insert as string).join("");
}

/** Text whose deletion is suggested cannot stand for equal text that is typed or pasted over it. */
function restoresText(removed: Delta, inserted: Delta): boolean {
  const hasDeletion = ({ ops }: Delta) => ops.some(({ attributes }) => isSuggestedDeletion(attributes));
  return hasDeletion(removed) && !hasDeletion(inserted);
}

/** Returns the edit that replaces all of `removed` by `inserted`, or only formats it if their text is equal. */
export function replaceChangedText(removed: Delta, inserted: Delta): Delta {
  if (getText(removed) === getText(inserted) && !restoresText(removed, inserted)) return removed.diff(inserted);
  return inserted.concat(new Delta().delete(removed.length()));
}

/**
 * Returns the edit that changes `removed` into `inserted` and retains the unchanged words, so that
 * other users' concurrent edits of them apply. It retains no part of a changed word: 100 to 250 and
 * 100 to 300 must not share a 0.
 */
export function diffWords(removed: Delta, inserted: Delta): Delta {
  if (removed.ops.length === 0 || inserted.ops.length === 0) return replaceChangedText(removed, inserted);
  const budget = { cost: MAX_TOTAL_COST };
  const ranges = alignLines(getText(removed), getText(inserted)).flatMap((pair) => alignWords(pair, budget));
  const [readRemoved, readInserted] = [createReader(removed), createReader(inserted)];
  const edit = new Delta();
  for (const { oldLength, newLength } of ranges) {
    const change = replaceChangedText(readRemoved(oldLength), readInserted(newLength));
    for (const operation of change.ops) edit.push(operation);
    // `diff` omits a trailing retain.
    if (change.ops.every((operation) => operation.retain)) edit.retain(oldLength - change.length());
  }
  return edit.chop();
}

/** Returns a function that returns the next `length` code units of `inserts`. */
function createReader(inserts: Delta): (length: number) => Delta {
  const iterator = new Delta.OpIterator(inserts.ops);
  return (length) => {
    const part = new Delta();
    for (let remaining = length; remaining > 0;) {
      const operation = iterator.next(remaining);
      part.push(operation);
      remaining -= Delta.Op.length(operation);
    }
    return part;
  };
}

/** Splits both texts into consecutive ranges, each of which is unchanged, inserted or deleted as a whole. */
function alignWords(
  [oldText, newText]: TextPair,
  budget: { cost: number },
): { oldLength: number; newLength: number }[] {
  const wholeRange = { oldLength: oldText.length, newLength: newText.length };
  if (oldText === newText || budget.cost <= 0) return [wholeRange];
  const [oldWords, newWords] = [splitWords(oldText), splitWords(newText)];
  const wordCount = oldWords.length + newWords.length;
  if (wordCount > MAX_WORD_COUNT) return [wholeRange];
  budget.cost -= wordCount * (1 + wordCount / WORDS_PER_COST);
  // `Delta.diff` compares code units, so each distinct word becomes one.
  const codes = new Map([...oldWords, ...newWords].map((word, index) => [word, String.fromCharCode(index + 1)]));
  const encodeWords = (words: string[]) => new Delta().insert(words.map((word) => codes.get(word)).join(""));
  const takeLength = (words: string[], wordCount: number) => words.splice(0, wordCount).join("").length;
  const ranges = encodeWords(oldWords)
    .diff(encodeWords(newWords))
    .map((operation) => ({
      oldLength: operation.insert ? 0 : takeLength(oldWords, Delta.Op.length(operation)),
      newLength: operation.delete ? 0 : takeLength(newWords, Delta.Op.length(operation)),
    }));
  return [...ranges, { oldLength: oldWords.join("").length, newLength: newWords.join("").length }];
}
