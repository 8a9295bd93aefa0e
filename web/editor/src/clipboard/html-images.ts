import { type Attributes, isValidAttribute } from "@lattice-docs/client";
import { filterAttributes, TWIPS_PER_PIXEL } from "../binding/objects.js";
import { readPoints, TWIPS_PER_POINT, type Style } from "./html-styles.js";
import { readImageSource } from "./paste-conversions.js";

/** Returns the attributes of the object for `element`, if it is an embedded image. */
export function readImage(element: Element, style: Style): Attributes | null {
  const image = readImageSource(element);
  if (image === null) return null;
  const readTwips = (name: string) =>
    Math.round(readPoints(style, name) * TWIPS_PER_POINT || Number(element.getAttribute(name)) * TWIPS_PER_PIXEL);
  const attributes = { width: readTwips("width"), height: readTwips("height"), alt: element.getAttribute("alt") };
  return { image, ...filterAttributes(attributes, isValidAttribute) };
}
