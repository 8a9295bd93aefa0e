// Word's number formats (ECMA-376, 17.18.59). NumberFormats.java implements the same, and both pass test-vectors/layout.json.

/** Word counts no further. */
const MAX_COUNT = 32_767;
const LATIN_LETTERS = "abcdefghijklmnopqrstuvwxyz";
const RUSSIAN_LETTERS = "абвгдежзиклмнопрстуфхцчшщыэюя";
const IDEOGRAPHS = "〇一二三四五六七八九";
const ROMAN_DIGITS = "m cm d cd c xc l xl x ix v iv i".split(" ");
const ROMAN_VALUES = [1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1];
const UNITS = (
  "zero one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen " +
  "seventeen eighteen nineteen"
).split(" ");
const TENS = "twenty thirty forty fifty sixty seventy eighty ninety".split(" ");
const IRREGULAR_ORDINALS: Record<string, string> = {
  one: "first",
  two: "second",
  three: "third",
  five: "fifth",
  eight: "eighth",
  nine: "ninth",
  twelve: "twelfth",
};

/** Returns undefined for a count that the format cannot write. */
type Formatter = (count: number) => string | undefined;

function formatRoman(count: number): string {
  let [numeral, remainder] = ["", count];
  ROMAN_VALUES.forEach((value, index) => {
    numeral += ROMAN_DIGITS[index]!.repeat(Math.floor(remainder / value));
    remainder %= value;
  });
  return numeral;
}

/** Counts a to z, then aa, ab and so on. */
function formatAlphabetic(count: number): string {
  return count === 0 ? "" : formatAlphabetic(Math.floor((count - 1) / 26)) + LATIN_LETTERS[(count - 1) % 26]!;
}

/** Counts a to z, then aa, bb and so on. */
function repeatSymbols(symbols: string): Formatter {
  return (count) =>
    count === 0 ? "" : symbols[(count - 1) % symbols.length]!.repeat(Math.ceil(count / symbols.length));
}

function replaceDigits(digits: string): Formatter {
  return (count) => String(count).replace(/\d/g, (digit) => digits[Number(digit)]!);
}

function padNumber(length: number): Formatter {
  return (count) => String(count).padStart(length, "0");
}

function selectSymbol(symbols: string): Formatter {
  return (count) => symbols[count - 1];
}

function formatIdeographs(count: number): string | undefined {
  if (count >= 100) return undefined;
  const tens = (count >= 20 ? IDEOGRAPHS[Math.floor(count / 10)]! : "") + (count >= 10 ? "十" : "");
  return count >= 10 && count % 10 === 0 ? tens : tens + IDEOGRAPHS[count % 10]!;
}

function spellCardinal(count: number): string {
  if (count < UNITS.length) return UNITS[count]!;
  if (count < 100) return TENS[Math.floor(count / 10) - 2]! + (count % 10 === 0 ? "" : `-${UNITS[count % 10]}`);
  const [unit, name] = count < 1000 ? [100, "hundred"] : [1000, "thousand"];
  const remainder = count % unit === 0 ? "" : ` ${spellCardinal(count % unit)}`;
  return `${spellCardinal(Math.floor(count / unit))} ${name}${remainder}`;
}

function spellOrdinal(count: number): string {
  return spellCardinal(count).replace(/[a-z]+$/, (word) => IRREGULAR_ORDINALS[word] ?? `${word.replace(/y$/, "ie")}th`);
}

function getOrdinalSuffix(count: number): string {
  return Math.floor(count / 10) % 10 === 1 ? "th" : (["th", "st", "nd", "rd"][count % 10] ?? "th");
}

function capitalizeText(text: string): string {
  return text[0]!.toUpperCase() + text.slice(1);
}

const FORMATTERS = new Map<string, Formatter>(
  Object.entries<Formatter>({
    decimalZero: padNumber(2),
    decimalZero3: padNumber(3),
    decimalZero4: padNumber(4),
    decimalZero5: padNumber(5),
    lowerRoman: formatRoman,
    upperRoman: (count) => formatRoman(count).toUpperCase(),
    lowerLetter: repeatSymbols(LATIN_LETTERS),
    upperLetter: repeatSymbols(LATIN_LETTERS.toUpperCase()),
    lowerAlphabetic: formatAlphabetic,
    upperAlphabetic: (count) => formatAlphabetic(count).toUpperCase(),
    russianLower: repeatSymbols(RUSSIAN_LETTERS),
    russianUpper: repeatSymbols(RUSSIAN_LETTERS.toUpperCase()),
    chicago: repeatSymbols("*†‡§"),
    hex: (count) => count.toString(16).toUpperCase(),
    numberInDash: (count) => `- ${count} -`,
    decimalFullWidth: replaceDigits("０１２３４５６７８９"),
    decimalFullWidth2: replaceDigits("０１２３４５６７８９"),
    ideographDigital: replaceDigits(IDEOGRAPHS),
    hindiNumbers: replaceDigits("०१२३४५६७८९"),
    thaiNumbers: replaceDigits("๐๑๒๓๔๕๖๗๘๙"),
    chineseCounting: formatIdeographs,
    chineseCountingThousand: formatIdeographs,
    japaneseCounting: formatIdeographs,
    taiwaneseCounting: formatIdeographs,
    taiwaneseCountingThousand: formatIdeographs,
    ordinal: (count) => `${count}${getOrdinalSuffix(count)}`,
    cardinalText: (count) => capitalizeText(spellCardinal(count)),
    ordinalText: (count) => capitalizeText(spellOrdinal(count)),
    decimalEnclosedCircle: selectSymbol("①②③④⑤⑥⑦⑧⑨⑩⑪⑫⑬⑭⑮⑯⑰⑱⑲⑳"),
    decimalEnclosedCircleChinese: selectSymbol("①②③④⑤⑥⑦⑧⑨⑩"),
    ideographTraditional: selectSymbol("甲乙丙丁戊己庚辛壬癸"),
    aiueoFullWidth: selectSymbol("アイウエオカキクケコサシスセソタチツテトナニヌネノ"),
    irohaFullWidth: selectSymbol("イロハニホヘトチリヌルヲワカヨタレソツネナラム"),
    ganada: selectSymbol("가나다라마바사아자차카타파하"),
    hebrew1: selectSymbol("אבגדהוזחטי"),
    hebrew2: selectSymbol("אבגדהוזחטיכלמנסעפצקרשת"),
  }),
);

/** Returns a decimal number if `format` is unknown, or cannot write `count`. */
export function formatCount(count: number, format: string): string {
  if (format === "none" || format === "bullet") return "";
  return (count <= MAX_COUNT ? FORMATTERS.get(format)?.(count) : undefined) ?? String(count);
}
