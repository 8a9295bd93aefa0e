// A passage is a series of changes with no whole word between them, extended to whole words. It is the unit of conflict.
import type { ItemRange, SegmentList } from "./segment-list.js";
import { isChanged, MAX_JOINING_LENGTH, type Segment } from "./segment.js";

/** Scripts without spaces have no words that a pattern could find, so each of their characters stands alone. */
const WORD_CHARACTER = /^(?![\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Thai}])[\p{L}\p{N}\p{M}]$/u;

/** A separator before a digit counts, as in "1,500". */
export function isWordCharacter(text: string, index: number): boolean {
  const character = text.charAt(index);
  return character === "," || character === "." ? /\d/.test(text.charAt(index + 1)) : WORD_CHARACTER.test(character);
}

/** Returns the first to the last change of each passage that has a segment with `predicate`. It reads no other text. */
export function findPassages(items: readonly Segment[], predicate: (segment: Segment) => boolean): ItemRange[] {
  const passages: ItemRange[] = [];
  let lastChange = -1;
  for (let itemIndex = 0; itemIndex < items.length; itemIndex++) {
    if (isChanged(items[itemIndex]!)) lastChange = itemIndex;
    if (lastChange < 0 || !predicate(items[itemIndex]!)) continue;
    const last = findPassageEnd(items, lastChange, 1);
    if (last < itemIndex) continue;
    passages.push({ first: findPassageEnd(items, lastChange, -1), end: last + 1 });
    itemIndex = lastChange = last;
  }
  return passages;
}

/** Returns the index of the last change, or for `step` -1 of the first, in the passage of the change at `changeIndex`. */
function findPassageEnd(items: readonly Segment[], changeIndex: number, step: 1 | -1): number {
  let unchangedText = "";
  for (let itemIndex = changeIndex + step; itemIndex >= 0 && itemIndex < items.length; itemIndex += step) {
    const segment = items[itemIndex]!;
    if (isChanged(segment)) {
      const [first, second] = step > 0 ? [changeIndex, itemIndex] : [itemIndex, changeIndex];
      if (!areJoined(items[first]!.text!, unchangedText, items[second]!.text!)) break;
      changeIndex = itemIndex;
      unchangedText = "";
    } else if (segment.text === null || unchangedText.length + segment.length > MAX_JOINING_LENGTH) {
      break;
    } else {
      unchangedText = step > 0 ? unchangedText + segment.text : segment.text + unchangedText;
    }
  }
  return changeIndex;
}

/** Returns whether two changes are in one word, or in two with a space between: "24 months" may become "12 weeks". */
function areJoined(firstChange: string, unchangedText: string, secondChange: string): boolean {
  if (/^[ \u00a0]?$/.test(unchangedText)) return true;
  const text = firstChange.slice(-1) + unchangedText + secondChange.charAt(0);
  let separators = "";
  for (let index = 0; index < text.length; index++) if (!isWordCharacter(text, index)) separators += text.charAt(index);
  return /^[ \u00a0]?$/.test(separators);
}

/** Returns `passage` with the rest of the words at its ends. It splits segments, which shifts the later items. */
export function extendToWords(list: SegmentList, { first, end }: ItemRange): ItemRange {
  const countWordCharacters = (itemIndex: number, isFromEnd: boolean) => {
    const segment = list.items[itemIndex];
    if (segment?.text == null || isChanged(segment)) return 0;
    const { text, length } = segment;
    let count = 0;
    while (count < length && isWordCharacter(text, isFromEnd ? length - 1 - count : count)) count++;
    return count;
  };
  const endsInWord = /\S$/.test(list.items[end - 1]!.text!.slice(-1));
  const startsInWord = /^\S/.test(list.items[first]!.text!);
  for (let count; endsInWord && (count = countWordCharacters(end, false)) > 0; end++) list.splitItem(end, count);
  for (let count; startsInWord && (count = countWordCharacters(first - 1, true)) > 0; first--) {
    if (list.splitItem(first - 1, list.items[first - 1]!.length - count)) [first, end] = [first + 1, end + 1];
  }
  return { first, end };
}
