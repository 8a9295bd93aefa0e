import { Delta, type Passage } from "@lattice-docs/client";
import { DOMSerializer, Fragment, type Node as EditorNode } from "prosemirror-model";
import { createElement } from "../app/dom.js";
import { parseLines } from "../binding/conversion.js";
import { DEFAULT_LINE_FORMAT, getLineFormat, schema } from "../binding/schema.js";
import { computeClauseNumbers } from "../editing/clause-numbers.js";
import { getParticipantColor } from "../presence/participant-color.js";
import { describeLineChange, describeMarkChange } from "./format-description.js";

const CHANGE_TAGS = { inserted: "ins", deleted: "del", formatted: "mark" } as const;
const serializer = DOMSerializer.fromSchema(schema);

/** A passage with one change of formats, if any. */
interface DescribedPassage extends Passage {
  readonly description?: string;
}

/** A line of one version. */
interface VersionLine {
  /** Has the line's format, and no meaningful content. */
  readonly node: EditorNode;
  readonly clauseNumber: string | null;
  /** The passage that contains its newline. */
  readonly passage: Passage;
}

/**
 * Renders passages as a read-only document, with one row per newline of either version. A line's number and format are
 * displayed in the row where its text begins, although they are stored on its newline, which may be in a later row.
 */
export function renderPassages(passages: readonly Passage[]): HTMLElement {
  const root = createElement("div", { className: "lattice-document redline" });
  const earlierLines = locateLines(passages, "inserted", (passage) => passage.previousContent ?? passage.content);
  const laterLines = locateLines(passages, "deleted", (passage) => passage.content);
  let rowIndex = 0;
  let rowContent: Node[] = [];
  let rowText: EditorNode[] = [];
  for (const passage of passages.flatMap(splitByFormatChange)) {
    visitSegments(passage.content, (segment, endsLine) => {
      rowContent.push(...renderSegment(passage, segment, endsLine));
      rowText.push(...segment.children);
      if (!endsLine) return;
      const [earlier, later] = [earlierLines.get(rowIndex), laterLines.get(rowIndex)];
      root.append(
        renderRow(((later ?? earlier)?.node ?? segment).copy(Fragment.from(rowText)), rowContent, earlier, later),
      );
      rowIndex++;
      rowContent = [];
      rowText = [];
    });
  }
  return root;
}

/** Visits each part of a line in `content`. A part that ends its line has that line's format. */
function visitSegments(content: Delta, visit: (segment: EditorNode, endsLine: boolean) => void): void {
  parseLines(content.ops, DEFAULT_LINE_FORMAT).forEach((segment, index, segments) => {
    const endsLine = index < segments.length - 1;
    if (endsLine || segment.childCount > 0) visit(segment, endsLine);
  });
}

/** Returns the lines of the version without the passages of `absentType`, by the row in which each begins. */
function locateLines(
  passages: readonly Passage[],
  absentType: Passage["type"],
  getContent: (passage: Passage) => Delta,
): Map<number, VersionLine> {
  const lines: { node: EditorNode; passage: Passage; startRowIndex: number }[] = [];
  let rowIndex = 0;
  let startRowIndex: number | null = null;
  for (const passage of passages) {
    visitSegments(getContent(passage), (node, endsLine) => {
      if (passage.type !== absentType) {
        startRowIndex ??= rowIndex;
        if (endsLine) {
          lines.push({ node, passage, startRowIndex });
          startRowIndex = null;
        }
      }
      if (endsLine) rowIndex++;
    });
  }
  const numbers = computeClauseNumbers(
    schema.nodes.doc.create(
      null,
      lines.map(({ node }) => node),
    ),
  );
  return new Map(lines.map((line, index) => [line.startRowIndex, { ...line, clauseNumber: numbers[index] ?? null }]));
}

function splitByFormatChange(passage: Passage): DescribedPassage[] {
  const { formatUsers } = passage;
  if (passage.previousContent === undefined) {
    if (formatUsers === undefined) return [passage];
    // Other users have formatted this inserted text.
    return passage.content.ops.map((insert) => {
      const formats = Object.entries(insert.attributes ?? {}).filter(([key]) => key in formatUsers);
      const description = describeMarkChange(Object.fromEntries(formats), formatUsers);
      return { ...passage, content: new Delta([insert]), description };
    });
  }
  let end = 0;
  // Both have the same text, so their difference consists of retains.
  return passage.previousContent.diff(passage.content).ops.map(({ retain, attributes = {} }) => ({
    ...passage,
    content: passage.content.slice(end, (end += retain as number)),
    description: describeMarkChange(attributes, formatUsers),
  }));
}

function renderSegment({ type, user, description }: DescribedPassage, segment: EditorNode, endsLine: boolean): Node[] {
  const content = serializer.serializeFragment(segment.content);
  // The row marks a change of its line's format.
  if (type === "unchanged" || (type === "formatted" && segment.childCount === 0)) return [...content.childNodes];
  // A changed line break would otherwise be invisible.
  for (const lineBreak of content.querySelectorAll("br"))
    lineBreak.before(createElement("span", { className: "soft-break" }));
  const element = createChange(type, user, description, content);
  if (endsLine && type !== "formatted") element.append(createPilcrow());
  return [element];
}

function renderRow(line: EditorNode, content: Node[], earlier?: VersionLine, later?: VersionLine): HTMLElement {
  const row = serializer.serializeNode(line) as HTMLElement;
  row.replaceChildren(...content);
  const description =
    earlier &&
    later &&
    describeLineChange(getLineFormat(earlier.node), getLineFormat(later.node), later.passage.formatUsers);
  if (description)
    row.append(createChange("formatted", later.passage.user ?? earlier.passage.user, description, createPilcrow()));
  if (!row.hasChildNodes() || line.lastChild?.type === schema.nodes.softBreak) row.append(createElement("br"));
  const [earlierNumber, laterNumber] = [earlier?.clauseNumber ?? null, later?.clauseNumber ?? null];
  if (earlierNumber !== laterNumber) {
    const marker = createElement("span", { className: "changed-number" });
    marker.toggleAttribute("data-clause-number");
    if (earlierNumber !== null) marker.append(createElement("del", { title: "Earlier number" }, earlierNumber));
    if (laterNumber !== null) marker.append(createElement("ins", { title: "New number" }, laterNumber));
    row.prepend(marker);
  } else if (laterNumber !== null) {
    row.dataset.number = laterNumber;
  }
  return row;
}

function createChange(type: keyof typeof CHANGE_TAGS, user = "", description = "", content: Node): HTMLElement {
  const suffix = description && `: ${description}`;
  const element = createElement(CHANGE_TAGS[type], { title: `${type} by ${user}${suffix}` }, content);
  element.dataset.user = user;
  element.dataset.label = user + suffix;
  element.style.setProperty("--author-color", getParticipantColor({ clientId: user }));
  return element;
}

/** Its character comes from the style sheet, so that a copy does not contain it. */
function createPilcrow(): HTMLElement {
  return createElement("span", { className: "pilcrow" });
}
