// The HTML that a browser copies has the initial values of form fields. Chromium's plain text has the displayed ones,
// each on lines of its own. Firefox's has none.

const FIELD_SELECTOR =
  "select, textarea, input:is(:not([type]), [type=text], [type=number], [type=email], [type=tel], [type=url], [type=search])";

/**
 * Gives the fields in `body` their values in `plainText`, if all other text is equal in both and the field of each is certain.
 *
 * @param isIgnored whether the plain text lacks an element
 */
export function replaceFormFields(
  body: HTMLElement,
  plainText: string,
  isIgnored: (element: Element) => boolean,
): void {
  // Other controls add text of their own, such as "No file chosen".
  const hasOtherControl = body.querySelector(
    `input:not(${FIELD_SELECTOR}, [type=checkbox], [type=radio], [type=hidden])`,
  );
  if (hasOtherControl || !body.querySelector(FIELD_SELECTOR)) return;
  const { fieldGroups, texts } = splitAtFields(body, isIgnored);
  const values = findValues(
    plainText.split(/\r?\n/).filter((line) => line.trim() !== ""),
    texts,
  );
  if (values.every((lines) => !lines?.length)) return;
  fieldGroups.forEach((fields, groupIndex) => {
    const lines = values[groupIndex];
    if (!lines) return;
    if (fields.length === 1) setFieldLines(fields[0]!, lines);
    else if (
      fields.length === lines.length &&
      !fields.some((field) => field.matches("textarea, [multiple], select[size]"))
    ) {
      fields.forEach((field, index) => setFieldLines(field, [lines[index]!]));
    }
  });
}

function setFieldLines(field: Element, lines: readonly string[]): void {
  // The plain text of an empty field is its placeholder, and that of a list box is all its options.
  const isPlaceholder =
    lines.length > 0 && compactText(lines.join("")) === compactText(field.getAttribute("placeholder") ?? "");
  if (isPlaceholder || field.matches("select:is([multiple], [size])")) return;
  const replacement = field.ownerDocument.createElement("textarea");
  replacement.setAttribute("style", field.getAttribute("style") ?? "");
  replacement.append(...lines.flatMap((line) => [field.ownerDocument.createElement("br"), line]).slice(1));
  field.replaceWith(replacement);
}

/** The plain text also has the case that a style gives it. */
function compactText(text: string): string {
  return text.replace(/\s/g, "").toUpperCase();
}

/** Returns each sequence of adjacent fields, and the compact texts before, between and after them. */
function splitAtFields(body: HTMLElement, isIgnored: (element: Element) => boolean) {
  const fieldGroups: Element[][] = [];
  const texts = [""];
  const visitNode = (node: Node) => {
    if (node instanceof Text) texts[fieldGroups.length]! += compactText(node.data);
    if (!(node instanceof Element) || isIgnored(node)) return;
    if (!node.matches(FIELD_SELECTOR)) node.childNodes.forEach(visitNode);
    else if (fieldGroups.length > 0 && texts.at(-1) === "") fieldGroups.at(-1)!.push(node);
    else texts[fieldGroups.push([node])] = "";
  };
  visitNode(body);
  return { fieldGroups, texts };
}

/** Returns what `lines` has between `texts`. An element is null if a value that equals a text makes it ambiguous. */
function findValues(lines: readonly string[], texts: readonly string[]): (string[] | null)[] {
  const compactLines = lines.map(compactText);
  const reverseTexts = (parts: readonly string[]) => parts.map((part) => part.split("").reverse().join("")).reverse();
  const earliestRanges = findValueRanges(compactLines, texts);
  const latestRanges = findValueRanges(reverseTexts(compactLines), reverseTexts(texts)).reverse();
  return earliestRanges.map(({ start, end }, index) => {
    const latest = latestRanges[index];
    return latest?.end === lines.length - start && latest.start === lines.length - end ? lines.slice(start, end) : null;
  });
}

/** Returns the line indexes between the first occurrences of `texts`, each of which is whole lines, or none if one is absent. */
function findValueRanges(compactLines: readonly string[], texts: readonly string[]): { start: number; end: number }[] {
  const lineIndexesByOffset = new Map([[0, 0]]);
  let compact = "";
  compactLines.forEach((line, index) => lineIndexesByOffset.set((compact += line).length, index + 1));
  const ranges = [];
  let previousEnd = 0;
  for (const [index, text] of texts.entries()) {
    const minStart = index === texts.length - 1 ? Math.max(previousEnd, compact.length - text.length) : previousEnd;
    let start = compact.indexOf(text, minStart);
    while (start >= 0 && !(lineIndexesByOffset.has(start) && lineIndexesByOffset.has(start + text.length))) {
      start = compact.indexOf(text, start + 1);
    }
    if (start < 0 || (index === 0 && start > 0)) return [];
    ranges.push({ start: lineIndexesByOffset.get(previousEnd)!, end: lineIndexesByOffset.get(start)! });
    previousEnd = start + text.length;
  }
  return ranges.slice(1);
}
