import type { Passage } from "@lattice-docs/client";
import { DOMSerializer, type Node as EditorNode } from "prosemirror-model";
import { createElement } from "../app/dom.js";
import { parseLines } from "../binding/conversion.js";
import { DEFAULT_LINE_FORMAT, schema } from "../binding/schema.js";
import { computeClauseNumbers } from "../editing/clause-numbers.js";
import { getParticipantColor } from "../presence/participant-color.js";

const CHANGE_TAGS = { inserted: "ins", deleted: "del", formatted: "mark" } as const;
const serializer = DOMSerializer.fromSchema(schema);

/** Renders passages as a read-only document. Clause numbers are the later version's, so a deleted line has none. */
export function renderPassages(passages: readonly Passage[]): HTMLElement {
  const root = createElement("div", { className: "lattice-document redline" });
  const survivingLines: { node: EditorNode; element: HTMLElement }[] = [];
  const lineContent = document.createDocumentFragment();
  for (const passage of passages) {
    const segments = parseLines(passage.content.ops, DEFAULT_LINE_FORMAT);
    segments.forEach((node, index) => {
      const endsLine = index < segments.length - 1;
      if (node.childCount > 0 || endsLine) lineContent.append(renderSegment(passage, node, endsLine));
      if (!endsLine) return;
      const element = serializer.serializeNode(node.copy()) as HTMLElement;
      element.append(lineContent.hasChildNodes() ? lineContent : createElement("br"));
      root.append(element);
      if (passage.type !== "deleted") survivingLines.push({ node, element });
    });
  }
  const laterVersion = schema.nodes.doc.create(
    null,
    survivingLines.map(({ node }) => node),
  );
  computeClauseNumbers(laterVersion).forEach((clauseNumber, index) => {
    if (clauseNumber !== null) survivingLines[index]!.element.dataset.number = clauseNumber;
  });
  return root;
}

function renderSegment({ type, user = "" }: Passage, segment: EditorNode, endsLine: boolean): Node {
  const content = serializer.serializeFragment(segment.content);
  if (type === "unchanged") return content;
  const element = createElement(CHANGE_TAGS[type], { title: `${type} by ${user}` }, content, endsLine ? "¶" : "");
  element.dataset.user = user;
  element.style.setProperty("--author-color", getParticipantColor({ clientId: user }));
  return element;
}
