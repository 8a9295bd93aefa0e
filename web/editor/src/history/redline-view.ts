import {
  type Attributes,
  Delta,
  getAttributeScope,
  type Label,
  MISSING_REFERENCE_TEXT,
  type Passage,
} from "@lattice-docs/client";
import { DOMSerializer, Fragment, type Node as EditorNode } from "prosemirror-model";
import { createElement } from "../app/dom.js";
import { parseLines } from "../binding/conversion.js";
import { OBJECT_SELECTOR } from "../binding/objects.js";
import { DEFAULT_LINE_FORMAT, getLineFormat, schema } from "../binding/schema.js";
import { getParticipantColor } from "../presence/participant-color.js";
import { appendLines, presentLineLabel, presentObjectLabel } from "../structure/structure-dom.js";
import { Structure } from "../structure/structure.js";
import { describeLineChange, describeMarkChange } from "./format-description.js";

const CHANGE_TAGS = { inserted: "ins", deleted: "del", formatted: "mark" } as const;
const serializer = DOMSerializer.fromSchema(schema);

/** A passage with one change of formats, if any. */
interface DescribedPassage extends Passage {
  readonly description?: string;
}

type ObjectLabeler = (element: Element, type: Passage["type"]) => void;

/** A line of one version. */
interface VersionLine {
  readonly node: EditorNode;
  readonly label: Label | null;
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
  const earlierVersion = readVersion(passages, "inserted", (passage) => passage.previousContent ?? passage.content);
  const laterVersion = readVersion(passages, "deleted", (passage) => passage.content);
  const labelObject = createObjectLabeler(earlierVersion.structure, laterVersion.structure);
  const rowNodes: EditorNode[] = [];
  const rows: HTMLElement[] = [];
  let rowIndex = 0;
  let rowContent: Node[] = [];
  let rowText: EditorNode[] = [];
  let sharesWord = false;
  for (const passage of describePassages(passages)) {
    visitSegments(passage.content, (segment, endsLine) => {
      rowContent.push(...renderSegment(passage, segment, endsLine, labelObject));
      rowText.push(...segment.children);
      sharesWord ||= hasSharedWord(passage, segment);
      if (!endsLine) return;
      const lines = [earlierVersion, laterVersion].map(({ linesByRow }) => linesByRow.get(rowIndex));
      const mainLines = lines.map((line) => (line?.mainRowIndex === rowIndex ? line : undefined));
      const [earlier, later] = mainLines;
      const node = ((later ?? earlier)?.node ?? segment).copy(Fragment.from(rowText));
      rowContent.push(...renderLineChange(sharesWord ? lines : mainLines));
      rowNodes.push(node);
      rows.push(renderRow(node, rowContent, earlier, later));
      sharesWord = false;
      rowIndex++;
      rowContent = [];
      rowText = [];
    });
  }
  // The rows have the text of both versions, so a removed cell is displayed with its deleted text.
  appendLines(root, rowNodes, rows, new Structure(rowNodes));
  for (const { dataset } of rows.filter((row) => row.dataset.noteLabel)) {
    const labels = [laterVersion, earlierVersion].map(({ structure }) => structure.layout.getNoteLabel(dataset.note!));
    dataset.noteLabel = labels[0] ?? labels[1] ?? "";
  }
  return root;
}

/** Returns a function that takes the objects of both versions in order, and shows each one's label and how it has changed. */
function createObjectLabeler(earlier: Structure, later: Structure): ObjectLabeler {
  let [earlierIndex, laterIndex] = [0, 0];
  return (element, type) => {
    const earlierLabel = type === "inserted" ? undefined : earlier.objectLabels[earlierIndex++];
    const laterLabel = type === "deleted" ? undefined : later.objectLabels[laterIndex++];
    const label = laterLabel === undefined ? earlierLabel : laterLabel;
    if (label === undefined) return;
    presentObjectLabel(element, label);
    if (earlierLabel === undefined || earlierLabel === label) return;
    const [oldText, newText] = [earlierLabel ?? MISSING_REFERENCE_TEXT, element.textContent];
    element.classList.add("changed-label");
    element.replaceChildren(...renderChangedNumber(oldText, newText));
  };
}

function renderChangedNumber(earlierNumber: string | null, laterNumber: string | null): HTMLElement[] {
  return [
    ...(earlierNumber === null ? [] : [createElement("del", { title: "Earlier number" }, earlierNumber)]),
    ...(laterNumber === null ? [] : [createElement("ins", { title: "New number" }, laterNumber)]),
  ];
}

/** Visits each part of a line in `content`. A part that ends its line has that line's format. */
function visitSegments(content: Delta, visit: (segment: EditorNode, endsLine: boolean) => void): void {
  parseLines(content.ops, DEFAULT_LINE_FORMAT).forEach((segment, index, segments) => {
    const endsLine = index < segments.length - 1;
    if (endsLine || segment.childCount > 0) visit(segment, endsLine);
  });
}

function hasSharedWord({ type }: Passage, segment: EditorNode): boolean {
  return (type === "unchanged" || type === "formatted") && /[\p{L}\p{N}\ufffc]/u.test(segment.textContent);
}

/** Returns the version without the passages of `absentType`, and its lines by each row that has a part of them. */
function readVersion(
  passages: readonly Passage[],
  absentType: Passage["type"],
  getContent: (passage: Passage) => Delta,
): { structure: Structure; linesByRow: Map<number, VersionLine> } {
  const lines: { node: EditorNode; passage: Passage; mainRowIndex: number; rowIndexes: number[] }[] = [];
  let rowIndex = 0;
  let rowIndexes: number[] = [];
  let sharedRowIndex: number | null = null;
  let content = Fragment.empty;
  for (const passage of passages) {
    visitSegments(getContent(passage), (node, endsLine) => {
      if (passage.type !== absentType) {
        rowIndexes.push(rowIndex);
        content = content.append(node.content);
        if (hasSharedWord(passage, node)) sharedRowIndex ??= rowIndex;
        if (endsLine) {
          lines.push({
            node: node.copy(content),
            passage,
            mainRowIndex: sharedRowIndex ?? rowIndexes[0] ?? rowIndex,
            rowIndexes,
          });
          content = Fragment.empty;
          rowIndexes = [];
          sharedRowIndex = null;
        }
      }
      if (endsLine) rowIndex++;
    });
  }
  const structure = new Structure(lines.map(({ node }) => node));
  const linesByRow = new Map(
    lines.flatMap(({ rowIndexes: indexes, ...line }, lineIndex) =>
      indexes.map((index) => [index, { ...line, label: structure.layout.labels[lineIndex] ?? null }] as const),
    ),
  );
  return { structure, linesByRow };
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
  const changedKeys = Object.keys(first ? { ...first, ...formats } : {}).filter(
    (key) => getAttributeScope(key) === "inline" && replacedFormats.every((replaced) => replaced[key] !== formats[key]),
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

function renderSegment(
  { type, user, description }: DescribedPassage,
  segment: EditorNode,
  endsLine: boolean,
  labelObject: ObjectLabeler,
): Node[] {
  const content = serializer.serializeFragment(segment.content);
  for (const element of content.querySelectorAll(OBJECT_SELECTOR)) labelObject(element, type);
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
  const row = serializer.serializeNode(line.mark([])) as HTMLElement;
  row.replaceChildren(...content);
  if (!row.hasChildNodes() || line.lastChild?.type === schema.nodes.softBreak) row.append(createElement("br"));
  const [earlierNumber, laterNumber] = [earlier, later].map((version) =>
    version?.label && !version.label.isBullet ? version.label.text : null,
  );
  if (earlierNumber !== laterNumber) {
    const marker = createElement("span", { className: "changed-number" });
    marker.toggleAttribute("data-clause-number");
    marker.append(...renderChangedNumber(earlierNumber!, laterNumber!));
    row.prepend(marker);
  }
  const label = (later ?? earlier)?.label ?? null;
  if (earlierNumber === laterNumber || label?.isBullet) presentLineLabel(row, label);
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
