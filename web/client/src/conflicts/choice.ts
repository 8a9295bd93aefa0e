import { Delta } from "../delta/delta.js";
import type { Conflict, Wording } from "../types.js";

/**
 * Returns the edit that turns the passage into `wording`. If possible it only deletes, so that the remaining characters keep
 * their formats and credits, and equal choices of two users delete the same characters.
 */
export function createChoice({ start, text }: Conflict, wording: Wording): Delta {
  const deletion = deleteOtherCharacters(text, wording.text);
  return new Delta()
    .retain(start)
    .concat(deletion ?? wording.content.concat(new Delta().delete(text.length)))
    .chop();
}

/** Returns null unless `kept` is a subsequence of `text`. */
function deleteOtherCharacters(text: string, kept: string): Delta | null {
  if (!text.startsWith(kept) && text.endsWith(kept)) return new Delta().delete(text.length - kept.length);
  const [characters, keptCharacters] = [Array.from(text), Array.from(kept)];
  let [prefixCount, suffixCount] = [0, 0];
  while (prefixCount < keptCharacters.length && characters[prefixCount] === keptCharacters[prefixCount]) prefixCount++;
  const maxSuffixCount = Math.min(characters.length, keptCharacters.length) - prefixCount;
  while (suffixCount < maxSuffixCount && characters.at(-1 - suffixCount) === keptCharacters.at(-1 - suffixCount)) {
    suffixCount++;
  }
  const delta = new Delta();
  let keptCount = 0;
  for (const character of characters.slice(0, characters.length - suffixCount)) {
    const isKept = keptCount < keptCharacters.length - suffixCount && character === keptCharacters[keptCount];
    delta.push(isKept ? { retain: character.length } : { delete: character.length });
    if (isKept) keptCount++;
  }
  return keptCount + suffixCount === keptCharacters.length ? delta : null;
}
