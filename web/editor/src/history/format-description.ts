import type { Attributes } from "@lattice-docs/client";
import type { LineFormat } from "../binding/schema.js";

const MARK_NAMES: Record<string, string> = { strike: "strikethrough", script: "superscript or subscript" };
const BLOCK_NAMES: Record<string, string> = { ordered: "clause", bullet: "bullet", quote: "quotation" };

/** Describes a change of inline formats, in which null removes a key. */
export function describeMarkChange(change: Attributes): string {
  const descriptions = Object.entries(change).map(([key, value]) => {
    const name = MARK_NAMES[key] ?? key;
    if (value === null) return `${name} removed`;
    if (typeof value !== "string") return `${name} added`;
    return key === "script" ? `${value}script added` : `${name} set to ${value}`;
  });
  return descriptions.join(", ");
}

/** Returns the empty string for equal formats. */
export function describeLineChange(earlier: LineFormat, later: LineFormat): string {
  const [earlierNames, laterNames] = [getPropertyNames(earlier), getPropertyNames(later)];
  return earlierNames
    .flatMap((name, index) => (name === laterNames[index] ? [] : `${name} → ${laterNames[index]}`))
    .join(", ");
}

function getPropertyNames({ block, indent, align }: LineFormat): string[] {
  return [
    block === null ? "body text" : (BLOCK_NAMES[block] ?? block.replace("h", "heading ")),
    `level ${(indent ?? 0) + 1}`,
    `align ${align ?? "left"}`,
  ];
}
