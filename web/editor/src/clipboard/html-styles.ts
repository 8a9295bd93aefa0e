export type Style = ReadonlyMap<string, string>;
export type StyleReader = (element: Element) => Style;

/** Only these are read from style sheets, since they change what text says. Word's others would underline insertions. */
const SHEET_DECLARATION =
  /^(display|visibility|mso-hide|mso-list|list-style(-type)?|font-family|vertical-align|text-transform):|:.*line-through/;

function parseDeclarations(declarations: string): [name: string, value: string][] {
  return [...declarations.toLowerCase().matchAll(/(?:^|;)\s*([\w-]+)\s*:([^;]*)/g)].map(([, name, value]) => [
    name!,
    value!.replace("!important", "").trim(),
  ]);
}

/** Returns the declarations of the rules that are outside any at-rule, by selector. */
function parseStyleSheets(source: Document): Map<string, [string, string][]> {
  const declarationsBySelector = new Map<string, [string, string][]>();
  const text = [...source.querySelectorAll("style")].map((sheet) => sheet.textContent).join("\n");
  const tokens = text.replace(/\/\*.*?(\*\/|$)|<!--|-->/gs, "").split(/([{}])/);
  let depth = 0;
  tokens.forEach((token, index) => {
    if (token === "}") depth = Math.max(0, depth - 1);
    if (token !== "{" || depth++ > 0 || tokens[index + 2] !== "}") return;
    const declarations = parseDeclarations(tokens[index + 1]!).filter((pair) => SHEET_DECLARATION.test(pair.join(":")));
    for (const selector of tokens[index - 1]!.split(";").at(-1)!.split(",")) {
      const key = selector.trim().toLowerCase();
      if (!declarationsBySelector.has(key)) declarationsBySelector.set(key, []);
      declarationsBySelector.get(key)!.push(...declarations);
    }
  });
  return declarationsBySelector;
}

/**
 * Returns a function that reads an element's `style` attribute over the rules for its tag and classes, in which Word
 * and LibreOffice state named styles. The browser's own parser would omit Word's `mso-` properties, and is disabled by a
 * Content-Security-Policy that forbids inline styles.
 */
export function createStyleReader(source: Document): StyleReader {
  const declarationsBySelector = parseStyleSheets(source);
  return (element) => {
    const classSelectors = [...element.classList].map((name) => `.${name.toLowerCase()}`);
    const tag = element.localName;
    const selectors = [tag, ...classSelectors, ...classSelectors.map((selector) => tag + selector)];
    const face = tag === "font" ? element.getAttribute("face") : null;
    return new Map([
      ...parseDeclarations(face ? `font-family:${face}` : ""),
      ...selectors.flatMap((selector) => declarationsBySelector.get(selector) ?? []),
      ...parseDeclarations(element.getAttribute("style") ?? ""),
    ]);
  };
}
