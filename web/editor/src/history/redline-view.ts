import { type Attributes, Delta, type Passage } from "@lattice-docs/client";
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
  /** The row that displays its number: that of its first unchanged word, or else its first. */
  readonly mainRowIndex: number;
}

/**
 * Renders passages as a read-only document, with one row per newline of either version. Two lines' formats are compared
 * in the row where they share a word, or in the main row of both.
 */
export function renderPassages(passages: readonly Passage[]): HTMLElement {
  const root = createElement("div", { className: "lattice-document redline" });
  const earlierLines = locateLines(passages, "inserted", (passage) => passage.previousContent ?? passage.content);
  const laterLines = locateLines(passages, "deleted", (passage) => passage.content);
  let rowIndex = 0;
  let rowContent: Node[] = [];
  let rowText: EditorNode[] = [];
  let sharesWord = false;
  for (const passage of describePassages(passages)) {
    visitSegments(passage.content, (segment, endsLine) => {
      rowContent.push(...renderSegment(passage, segment, endsLine));
      rowText.push(...segment.children);
      sharesWord ||= hasSharedWord(passage, segment);
      if (!endsLine) return;
      const lines = [earlierLines.get(rowIndex), laterLines.get(rowIndex)];
      const mainLines = lines.map((line) => (line?.mainRowIndex === rowIndex ? line : undefined));
      const [earlier, later] = mainLines;
      const node = ((later ?? earlier)?.node ?? segment).copy(Fragment.from(rowText));
      rowContent.push(...renderLineChange(sharesWord ? lines : mainLines));
      root.append(renderRow(node, rowContent, earlier, later));
      sharesWord = false;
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

function hasSharedWord({ type }: Passage, segment: EditorNode): boolean {
  return (type === "unchanged" || type === "formatted") && /[\p{L}\p{N}]/u.test(segment.textContent);
}

/** Returns the lines of the version without the passages of `absentType`, by each row that has a part of them. */
function locateLines(
  passages: readonly Passage[],
  absentType: Passage["type"],
  getContent: (passage: Passage) => Delta,
): Map<number, VersionLine> {
  const lines: { node: EditorNode; passage: Passage; mainRowIndex: number; rowIndexes: number[] }[] = [];
  let rowIndex = 0;
  let rowIndexes: number[] = [];
  let sharedRowIndex: number | null = null;
  for (const passage of passages) {
    visitSegments(getContent(passage), (node, endsLine) => {
      if (passage.type !== absentType) {
        rowIndexes.push(rowIndex);
        if (hasSharedWord(passage, node)) sharedRowIndex ??= rowIndex;
        if (endsLine) {
          lines.push({ node, passage, mainRowIndex: sharedRowIndex ?? rowIndexes[0] ?? rowIndex, rowIndexes });
          rowIndexes = [];
          sharedRowIndex = null;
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
  return new Map(
    lines.flatMap(({ rowIndexes: indexes, ...line }, lineIndex) =>
      indexes.map((index) => [index, { ...line, clauseNumber: numbers[lineIndex] ?? null }] as const),
    ),
  );
}

function* describePassages(passages: readonly Passage[]): Generator<DescribedPassage> {
  // The distinct inline formats of the deleted text that the next inserted passages replace.
  const replacedFormats = new Map<string, Attributes>();
  let previousType: Passage["type"] = "unchanged";
  for (const passage of passages) {
    if (passage.type !== "inserted" && passage.type !== previousType) replacedFormats.clear();
    if (passage.type === "deleted") {
      for (const { attributes = {} } of passage.content.ops.filter(hasText))
        replacedFormats.set(JSON.stringify(attributes), attributes);
    }
    yield* passage.type === "inserted"
      ? splitInsertion(passage, [...replacedFormats.values()])
      : splitByFormatChange(passage);
    previousType = passage.type;
  }
}

function hasText({ insert }: Delta["ops"][number]): boolean {
  return /[^\n]/.test(insert as string);
}

/** Returns the values of `formats`, with null for an absent one, that none of the replaced text had or that `keys` lists. */
function findChangedFormats(
  formats: Attributes,
  replacedFormats: readonly Attributes[],
  keys: readonly string[],
): Attributes {
  const [first] = replacedFormats;
  const changedKeys = Object.keys(first ? { ...first, ...formats } : {}).filter((key) =>
    replacedFormats.every((replaced) => replaced[key] !== formats[key]),
  );
  return Object.fromEntries([...changedKeys, ...keys].map((key) => [key, formats[key] ?? null]));
}

function splitInsertion(passage: Passage, replacedFormats: readonly Attributes[]): DescribedPassage[] {
  const { formatUsers = {} } = passage;
  const parts: DescribedPassage[] = [];
  for (const insert of passage.content.ops) {
    const change = findChangedFormats(
      insert.attributes ?? {},
      hasText(insert) ? replacedFormats : [],
      Object.keys(formatUsers),
    );
    const description = describeMarkChange(change, formatUsers);
    const previous = parts.at(-1);
    if (previous?.description === description) previous.content.push(insert);
    else parts.push({ ...passage, content: new Delta([insert]), description });
  }
  return parts;
}

function splitByFormatChange(passage: Passage): DescribedPassage[] {
  const { formatUsers } = passage;
  if (passage.previousContent === undefined) return [passage];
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

/** After a join, the later line's newline can be unchanged, and then names no user. */
function renderLineChange([earlier, later]: readonly (VersionLine | undefined)[]): Node[] {
  if (!earlier || !later) return [];
  const { user, formatUsers } = later.passage;
  const change = describeLineChange(getLineFormat(earlier.node), getLineFormat(later.node), user, formatUsers);
  return change ? [createChange("formatted", change.user, change.description, createPilcrow())] : [];
}

function renderRow(line: EditorNode, content: Node[], earlier?: VersionLine, later?: VersionLine): HTMLElement {
  const row = serializer.serializeNode(line) as HTMLElement;
  row.replaceChildren(...content);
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
  const label = [user, description].filter(Boolean).join(": ");
  const element = createElement(CHANGE_TAGS[type], { title: `${type}${user ? " by" : ":"} ${label}` }, content);
  element.dataset.user = user;
  element.dataset.label = label;
  element.style.setProperty("--author-color", getParticipantColor({ clientId: user }));
  return element;
}

/** Its character comes from the style sheet, so that a copy does not contain it. */
function createPilcrow(): HTMLElement {
  return createElement("span", { className: "pilcrow" });
}
