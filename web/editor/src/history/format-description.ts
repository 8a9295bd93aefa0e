import type { Attributes } from "@lattice-docs/client";
import { DEFAULT_LINE_FORMAT, type LineFormat } from "../binding/schema.js";

const MARK_NAMES: Record<string, string> = { strike: "strikethrough", script: "superscript or subscript" };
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
  const [first] = changes;
  if (!first) return null;
  const texts = changes.map(({ author, text }) => (author === first.author ? text : text + describeUser(author)));
  return { user: first.author, description: texts.join(", ") };
}

function describeMark(key: string, value: Attributes[string]): string {
  if (key in DEFAULT_LINE_FORMAT) {
    return `set to ${getPropertyNames({ ...DEFAULT_LINE_FORMAT, [key]: value })[key as keyof LineFormat]}`;
  }
  const name = MARK_NAMES[key] ?? key;
  if (value === null) return `${name} removed`;
  if (typeof value !== "string") return `${name} added`;
  return key === "script" ? `${value}script added` : `${name} set to ${value}`;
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
