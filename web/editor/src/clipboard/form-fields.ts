// The HTML that a browser copies has the initial values of form fields. Chromium's plain text has the displayed ones,
// each on lines of its own. Firefox's has none.

const FIELD_SELECTOR = "select, textarea, input:not([type=checkbox], [type=radio])";

/**
 * Replaces the fields in `body` by their values in `plainText`. Changes nothing unless all other text is equal in both.
 *
 * @param isIgnored whether the plain text lacks an element
 */
export function replaceFormFields(
  body: HTMLElement,
  plainText: string,
  isIgnored: (element: Element) => boolean,
): void {
  if (body.querySelector(FIELD_SELECTOR) === null) return;
  const { fieldGroups, texts } = splitAtFields(body, isIgnored);
  const values = findValues(plainText.split(/\r?\n/), texts);
  if (values === null || values.every((value) => value === "")) return;
  fieldGroups.forEach((fields, groupIndex) =>
    fields.forEach((field, index) => field.replaceWith(index === 0 ? values[groupIndex]! : "")),
  );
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

/** Returns what `lines` has between `texts`, each of which is whole lines, or null if it lacks one. */
function findValues(lines: readonly string[], texts: readonly string[]): string[] | null {
  const lineIndexesByOffset = new Map([[0, 0]]);
  let compact = "";
  lines.forEach((line, index) => lineIndexesByOffset.set((compact += compactText(line)).length, index + 1));
  const values: string[] = [];
  let previousEnd = 0;
  for (const [index, text] of texts.entries()) {
    const minStart = index === texts.length - 1 ? Math.max(previousEnd, compact.length - text.length) : previousEnd;
    let start = compact.indexOf(text, minStart);
    while (start >= 0 && !(lineIndexesByOffset.has(start) && lineIndexesByOffset.has(start + text.length))) {
      start = compact.indexOf(text, start + 1);
    }
    if (start < 0 || (index === 0 && start > 0)) return null;
    values.push(lines.slice(lineIndexesByOffset.get(previousEnd), lineIndexesByOffset.get(start)).join(" ").trim());
    previousEnd = start + text.length;
  }
  return values.slice(1);
}
