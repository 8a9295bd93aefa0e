// Cross-references, the marks of notes, images and breaks. Each is one U+FFFC with attributes.
import { type Attributes, getAttributeScope, isValidAttribute } from "@lattice-docs/client";
import type { DOMOutputSpec } from "prosemirror-model";

export const OBJECT_SELECTOR = "[data-object]";
export const TWIPS_PER_PIXEL = 15;

const OBJECT_KINDS = ["ref", "footnote", "endnote", "image", "break"] as const;
/** No browser displays the schema's other types. */
const DISPLAYABLE_IMAGE = /^data:image\/(png|jpeg|gif|bmp);/;

export type ObjectKind = (typeof OBJECT_KINDS)[number];

export function findObjectKind(attributes: Attributes): ObjectKind | undefined {
  return OBJECT_KINDS.find((kind) => attributes[kind] !== undefined);
}

export function filterAttributes(attributes: Attributes, isKept: (key: string, value: unknown) => boolean): Attributes {
  return Object.fromEntries(Object.entries(attributes).filter(([key, value]) => isKept(key, value)));
}

/** Returns the valid attributes of `scopes` in `json`, which comes from the clipboard and may be anything. */
export function parseAttributes(json: string | null | undefined, ...scopes: string[]): Attributes {
  try {
    const attributes = { ...(JSON.parse(json ?? "{}") as Attributes) };
    return filterAttributes(
      attributes,
      (key, value) => scopes.includes(getAttributeScope(key) ?? "") && isValidAttribute(key, value),
    );
  } catch {
    return {};
  }
}

/** The label of a reference or a note's mark depends on other lines, and is added to the element later. */
export function renderObject(attributes: Attributes): DOMOutputSpec {
  const { image, ...others } = attributes;
  const kind = findObjectKind(attributes);
  const common = { "data-object": kind, "data-attributes": JSON.stringify(others) };
  if (kind !== "image") return [kind === "footnote" || kind === "endnote" ? "sup" : "span", common];
  const toPixels = (twips: unknown) => (twips === undefined ? null : Math.ceil((twips as number) / TWIPS_PER_PIXEL));
  const fallbackText = DISPLAYABLE_IMAGE.test(image as string) ? "" : "Image that only Word displays";
  const [width, height] = [toPixels(others.width), toPixels(others.height)];
  return ["img", { ...common, src: image, alt: others.alt ?? fallbackText, width, height, draggable: "false" }];
}

/** Reads what `renderObject` wrote. Returns null if `element` is no valid object. */
export function readObject(element: Element): Attributes | null {
  const attributes = parseAttributes(element.getAttribute("data-attributes"), "object");
  const image = element.getAttribute("src");
  if (isValidAttribute("image", image)) attributes.image = image;
  return findObjectKind(attributes) ? attributes : null;
}
