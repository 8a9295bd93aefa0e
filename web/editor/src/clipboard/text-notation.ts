// The notation of the server's text export, for the formats that change what text means. See docs/lawyers/history.md.
import { isSuggestedDeletion } from "@lattice-docs/client";
import type { MarkType, Node } from "prosemirror-model";
import { createMark, getMarkAttributes } from "../binding/conversion.js";
import { schema } from "../binding/schema.js";

const SCRIPT_BASES = "0123456789+-−=()";
const SUPERSCRIPTS = "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁼⁽⁾";
const SUBSCRIPTS = "₀₁₂₃₄₅₆₇₈₉₊₋₋₌₍₎";

export function formatLineText(line: Node): string {
  const isDeleted = ({ marks }: Node) => isSuggestedDeletion(getMarkAttributes(marks));
  return formatGroups(line.children.map(lowerOrdinalSuffix), isDeleted, (nodes, isGroupDeleted) =>
    isGroupDeleted ? `[deleted: ${formatStrikes(nodes)}]` : formatStrikes(nodes),
  );
}

function formatStrikes(allNodes: readonly Node[]): string {
  return formatGroups(
    allNodes,
    (node) => getMarkValue(node, schema.marks.strike),
    (nodes, isStruck) => {
      const text = formatGroups(nodes, (node) => getMarkValue(node, schema.marks.script), formatScript);
      return isStruck ? `[struck: ${text}]` : text;
    },
  );
}

/** Word raises the suffix of "1st" automatically, which does not change its meaning. */
function lowerOrdinalSuffix(node: Node, index: number, nodes: readonly Node[]): Node {
  const isSuffix = /^(st|nd|rd|th)\s*$/.test(node.textContent) && /\d$/.test(nodes[index - 1]?.textContent ?? "");
  return isSuffix ? node.mark(createMark("script", "super").removeFromSet(node.marks)) : node;
}

function formatScript(nodes: readonly Node[], script: unknown): string {
  const text = nodes.map((node) => node.textContent).join("");
  if (!script || text.trim() === "") return text;
  const [forms, prefix] = script === "super" ? [SUPERSCRIPTS, "^"] : [SUBSCRIPTS, "_"];
  const characters = Array.from(text, (character) => forms[SCRIPT_BASES.indexOf(character)]);
  return characters.includes(undefined) ? `${prefix}(${text})` : characters.join("");
}

function getMarkValue({ marks }: Node, type: MarkType): unknown {
  const mark = type.isInSet(marks);
  return mark && (mark.attrs.value ?? true);
}

/** Concatenates the results of `format` for each maximal sequence of `nodes` with one result of `getValue`. */
function formatGroups(
  nodes: readonly Node[],
  getValue: (node: Node) => unknown,
  format: (group: readonly Node[], value: unknown) => string,
): string {
  const groups: { members: Node[]; value: unknown }[] = [];
  for (const node of nodes) {
    const value = getValue(node);
    const lastGroup = groups.at(-1);
    if (lastGroup && lastGroup.value === value) lastGroup.members.push(node);
    else groups.push({ members: [node], value });
  }
  return groups.map(({ members, value }) => format(members, value)).join("");
}
