import type { Attributes } from "@lattice-docs/client";
import { DEFAULT_LINE_FORMAT, type LineFormat } from "../binding/schema.js";

const MARK_NAMES: Record<string, string> = {
  strike: "strikethrough",
  script: "superscript or subscript",
  bookmark: "reference target",
  runStyle: "character style",
  ref: "reference",
  alt: "description",
};
/** The attributes whose values mean something to a reader. */
const DISPLAYED_VALUE_KEYS = ["link", "alt"];
/** For other attributes of a line: what it means to set one, and to remove it. */
const LINE_CHANGES: Record<string, readonly [string, string]> = {
  list: ["numbering changed", "numbering changed"],
  cell: ["moved to this cell", "moved out of a table"],
  merged: ["cell merged", "cell split"],
  removed: ["cell removed", "cell restored"],
  cellWidth: ["width changed", "width changed"],
  style: ["style changed", "style changed"],
};
const SUGGESTION_NAMES: Record<string, string> = { ins: "insertion", del: "deletion", format: "format" };
const BLOCK_NAMES: Record<string, string> = { ordered: "clause", bullet: "bullet", quote: "quotation" };

/** By attribute, the users whom a description names. */
export type FormatUsers = Readonly<Record<string, string>>;

/** Describes a change of formats, in which null removes a key. */
export function describeMarkChange(change: Attributes, users: FormatUsers = {}): string {
  return Object.entries(change)
    .map(([key, value]) => describeMark(key, value) + describeUser(users[key]))
    .join(", ");
}

/** Returns null for equal formats. `user` made each change that `users` does not list. */
export function describeLineChange(
  earlier: LineFormat,
  later: LineFormat,
  user: string | undefined,
  users: FormatUsers = {},
): { user: string | undefined; description: string } | null {
  const [earlierNames, laterNames] = [getPropertyNames(earlier), getPropertyNames(later)];
  const changes = (["block", "indent", "align"] as const)
    .filter((key) => earlierNames[key] !== laterNames[key])
    .map((key) => ({ author: users[key] ?? user, text: `${earlierNames[key]} → ${laterNames[key]}` }));
  // A change of type implies one of numbering and style.
  for (const [key, texts] of Object.entries(LINE_CHANGES)) {
    const isImplied = earlier.block !== later.block && (key === "list" || key === "style");
    if (earlier.extra[key] === later.extra[key] || isImplied) continue;
    changes.push({ author: users[key] ?? user, text: texts[Number(later.extra[key] === undefined)]! });
  }
  const [first] = changes;
  if (!first) return null;
  const texts = changes.map(({ author, text }) => (author === first.author ? text : text + describeUser(author)));
  return { user: first.author, description: texts.join(", ") };
}

function describeMark(key: string, value: Attributes[string]): string {
  if (key in DEFAULT_LINE_FORMAT) {
    return `set to ${getPropertyNames({ ...DEFAULT_LINE_FORMAT, [key]: value })[key as "block" | "indent" | "align"]}`;
  }
  if (key in LINE_CHANGES) return LINE_CHANGES[key]![Number(value === null)]!;
  const suggestionName = SUGGESTION_NAMES[key.split(":")[0]!];
  if (suggestionName) return value === null ? `suggested ${suggestionName} resolved` : `${suggestionName} suggested`;
  const name = MARK_NAMES[key.split(":")[0]!] ?? key;
  if (value === null) return `${name} removed`;
  if (key === "script") return `${value as string}script added`;
  if (DISPLAYED_VALUE_KEYS.includes(key)) return `${name} set to ${value as string}`;
  return `${name} ${value === true || key === "highlight" ? "added" : "changed"}`;
}

function describeUser(user: string | undefined): string {
  return user === undefined ? "" : ` by ${user}`;
}

function getPropertyNames({ block, indent, align }: LineFormat) {
  return {
    block: block === null ? "body text" : (BLOCK_NAMES[block] ?? block.replace("h", "heading ")),
    indent: `level ${(indent ?? 0) + 1}`,
    align: `align ${align ?? "left"}`,
  };
}
