export type Style = ReadonlyMap<string, string>;
export type StyleReader = (element: Element) => Style;

interface Rule {
  readonly selector: string;
  readonly specificity: number;
  readonly declarations: readonly [name: string, value: string][];
}

/** The rules that underline links and tracked insertions, which is not a format that the author chose. */
const AUTOMATIC_UNDERLINE_SELECTOR = /(^|[\s>])(a|ins)([.:[]\S*)?$|\.mso(ins|hyperlink)/i;
const SCREEN_MEDIA_RULE = /^@media\s+(\w+\s*,\s*)*(only\s+)?(screen|all)\s*(,|$)/i;
/** Exceeds that of any selector. */
const IMPORTANT_SPECIFICITY = 1e6;
export const TWIPS_PER_POINT = 20;
/** Relative units assume a font of 12 points. */
const POINTS_PER_UNIT = new Map([
  ["pt", 1],
  ["px", 0.75],
  ["in", 72],
  ["cm", 72 / 2.54],
  ["mm", 72 / 25.4],
  ["em", 12],
  ["rem", 12],
]);

/** Returns the length `property` in points, or 0 if it is absent or not a length. */
export function readPoints(style: Style, property: string): number {
  const [, amount, unit = ""] = /^(-?[\d.]+)([a-z]+)$/.exec(style.get(property) ?? "") ?? [];
  return Number(amount) * (POINTS_PER_UNIT.get(unit) ?? 0) || 0;
}

/** Replaces `margin` and `padding` by their horizontal components. */
function expandShorthand(name: string, value: string): [name: string, value: string][] {
  if (name !== "margin" && name !== "padding") return [[name, value]];
  const [top = "", right = top, , left = right] = value.split(/\s+/);
  return [
    [`${name}-left`, left],
    [`${name}-right`, right],
  ];
}

function parseDeclarations(declarations: string): [name: string, value: string][] {
  return [...declarations.toLowerCase().matchAll(/(?:^|;)\s*([\w-]+)\s*:([^;]*)/g)].flatMap(([, name, value]) =>
    expandShorthand(name!, value!.replace("!important", "").trim()),
  );
}

/** Returns the rules that apply on every screen, by ascending precedence. */
function parseStyleSheets(source: Document): Rule[] {
  const rules: Rule[] = [];
  const text = [...source.querySelectorAll("style")].map((sheet) => sheet.textContent).join("\n");
  const tokens = text.replace(/\/\*.*?(\*\/|$)|<!--|-->/gs, "").split(/([{}])/);
  const preludes: string[] = [];
  tokens.forEach((token, index) => {
    if (token === "}") preludes.pop();
    if (token !== "{") return;
    const prelude = tokens[index - 1]!.split(";").at(-1)!.trim();
    if (tokens[index + 2] === "}" && preludes.every((outer) => SCREEN_MEDIA_RULE.test(outer))) {
      for (const selector of prelude.split(/,(?![^([]*[)\]])/))
        rules.push(...createRules(selector.trim(), tokens[index + 1]!));
    }
    preludes.push(prelude);
  });
  return rules.sort((first, second) => first.specificity - second.specificity);
}

/** Returns one rule for the normal declarations in `body`, and one for the important ones, if it has any. */
function createRules(selector: string, body: string): Rule[] {
  if (!CSS.supports(`selector(${selector})`)) return [];
  const isAutomatic = (value: string) => value.includes("underline") && AUTOMATIC_UNDERLINE_SELECTOR.test(selector);
  return [body, selectImportantDeclarations(body)]
    .map((text, index) => ({
      selector,
      specificity: computeSpecificity(selector) + index * IMPORTANT_SPECIFICITY,
      declarations: parseDeclarations(text).filter(([, value]) => !isAutomatic(value)),
    }))
    .filter(({ declarations }) => declarations.length > 0);
}

function selectImportantDeclarations(declarations: string): string {
  return declarations
    .split(";")
    .filter((declaration) => /!important/i.test(declaration))
    .join(";");
}

/** Weighs IDs above classes, attributes and pseudo-classes, and those above tags. */
function computeSpecificity(selector: string): number {
  return [/#/g, /[.[:]/g, /(^|[\s>+~])[a-z]/gi].reduce(
    (sum, part) => sum * 100 + (selector.match(part)?.length ?? 0),
    0,
  );
}

/**
 * Returns a function that reads an element's `style` attribute over the rules that match it, in which Word
 * and LibreOffice state named styles. The browser's own parser would omit Word's `mso-` properties, and is disabled by a
 * Content-Security-Policy that forbids inline styles.
 */
export function createStyleReader(source: Document): StyleReader {
  const rulesByElement = new Map<Element, Rule[]>();
  for (const rule of parseStyleSheets(source)) {
    for (const element of source.querySelectorAll(rule.selector)) {
      if (!rulesByElement.has(element)) rulesByElement.set(element, []);
      rulesByElement.get(element)!.push(rule);
    }
  }
  return (element) => {
    const face = element.localName === "font" ? element.getAttribute("face") : null;
    const rules = rulesByElement.get(element) ?? [];
    const importantRules = rules.filter(({ specificity }) => specificity >= IMPORTANT_SPECIFICITY);
    const ownDeclarations = element.getAttribute("style") ?? "";
    return new Map([
      ...parseDeclarations(face ? `font-family:${face}` : ""),
      ...rules.flatMap(({ declarations }) => declarations),
      ...parseDeclarations(ownDeclarations),
      ...importantRules.flatMap(({ declarations }) => declarations),
      ...parseDeclarations(selectImportantDeclarations(ownDeclarations)),
    ]);
  };
}
