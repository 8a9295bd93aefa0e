// The definition of a word that the servers have too. See test-vectors/words.json.
const EXTENSION = String.raw`(?:\p{M}|\u200D|\p{Emoji_Modifier})`;
const WORD_PART = String.raw`(?:(?!\p{Ideographic})[\p{L}\p{Nd}]|${EXTENSION}|[\u{1F1E6}-\u{1F1FF}〇零一二三四五六七八九十百千万萬亿億两兩])`;
const INNER_PUNCTUATION = String.raw`(?<=\d)[-/:](?=\d)|(?<=\d)(?<!\d{4})[ \u00A0\u2009\u202F](?=\d{3}(?!\d))|(?<=${WORD_PART})[.,'’\u066B\u066C](?=${WORD_PART})`;
const IN_WORD = `(?:${WORD_PART}|${INNER_PUNCTUATION})`;
/** Matches at an index that is no boundary, unless a newline is beside it. */
const CONTINUATION = new RegExp(String.raw`(?=${EXTENSION})|(?<=\u200D)|(?<=${IN_WORD})(?=${IN_WORD})`, "uy");

/**
 * Splits `text` into words and the single characters between them. A word is a run of letters and digits, with inner
 * punctuation as in `1,000.50` and `Buyer's`, or a number in groups, as in `1 000 000` and `2027-03-15`.
 */
export function splitWords(text: string): string[] {
  const words: string[] = [];
  let [start, index] = [0, 0];
  for (const character of text) {
    CONTINUATION.lastIndex = index += character.length;
    if (index < text.length && character !== "\n" && text[index] !== "\n" && CONTINUATION.test(text)) continue;
    words.push(text.slice(start, index));
    start = index;
  }
  return words;
}
