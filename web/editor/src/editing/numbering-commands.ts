import { createList, parseList, restartList } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import type { Command, EditorState } from "prosemirror-state";
import { setLineAttributes } from "../binding/delta-step.js";
import { getLineFormat } from "../binding/schema.js";
import { getStructure } from "../structure/structure.js";
import { formatLines } from "./commands.js";

/** The first levels of a list, each as a number format and a pattern. Its other levels are `SUBCLAUSE_FORMATS`. */
export interface NumberingScheme {
  readonly example: string;
  readonly levels: readonly (readonly [format: string, pattern: string, isDecimalOnly?: boolean])[];
}

const LEVEL_COUNT = 9;
const SUBCLAUSE_FORMATS = ["lowerLetter", "lowerRoman", "upperLetter", "upperRoman", "decimal"];

// prettier-ignore
export const NUMBERING_SCHEMES: readonly NumberingScheme[] = [
  { example: "1   1.1   (a)   (i)", levels: [["decimal", "%1"], ["decimal", "%1.%2"]] },
  { example: "1.   1.1   1.1.1   (a)", levels: [["decimal", "%1."], ["decimal", "%1.%2"], ["decimal", "%1.%2.%3"]] },
  { example: "1.   (a)   (i)   (A)", levels: [["decimal", "%1."]] },
  { example: "Article I   Section 1.01   (a)   (i)", levels: [["upperRoman", "Article %1"], ["decimalZero", "Section %1.%2", true]] },
  { example: "(A)   (a)   (i)", levels: [["upperLetter", "(%1)"]] },
  { example: "(1)   (a)   (i)", levels: [["decimal", "(%1)"]] },
  { example: "(a)   (i)   (A)", levels: [] },
  { example: "Schedule 1   Part A   1.   (a)", levels: [["decimal", "Schedule %1"], ["upperLetter", "Part %2"], ["decimal", "%3."]] },
];

function createSchemeList({ levels }: NumberingScheme): string {
  return createList(
    Array.from({ length: LEVEL_COUNT }, (_, index) => {
      const subclauseFormat = SUBCLAUSE_FORMATS[(index - levels.length) % SUBCLAUSE_FORMATS.length]!;
      const [format, pattern, isDecimalOnly] = levels[index] ?? [subclauseFormat, `(%${index + 1})`];
      return { format, pattern, flags: isDecimalOnly ? "L" : "" };
    }),
  );
}

function getList(line: Node): string | undefined {
  return getLineFormat(line).extra.list as string | undefined;
}

function isNumbered(doc: Node, lineIndex: number): boolean {
  return getStructure(doc).layout.labels[lineIndex]?.isBullet === false;
}

export function isInNumberedLine({ doc, selection }: EditorState): boolean {
  return isNumbered(doc, selection.$from.index(0));
}

/** Returns the indexes of the lines that are counted together with the numbered line at `lineIndex`. */
function findListLines(doc: Node, lineIndex: number): number[] {
  const counterIds = new Map<string | undefined, string>();
  let headingCount = 0;
  const counters = doc.children.map((line, index) => {
    const list = getList(line);
    if (getLineFormat(line).block === "h1") headingCount++;
    if (list !== undefined && !counterIds.has(list)) counterIds.set(list, parseList(list).counterId);
    // The default numbering restarts at each level 1 heading.
    return isNumbered(doc, index) ? (counterIds.get(list) ?? headingCount) : null;
  });
  return [...counters.keys()].filter((index) => counters[index] === counters[lineIndex]);
}

function setLists(listsByLine: ReadonlyMap<number, string | undefined>): Command {
  return (state, dispatch) => {
    const changes = Array.from(listsByLine, ([lineIndex, list = null]) => [lineIndex, { list }] as const);
    dispatch?.(setLineAttributes(state.tr, new Map(changes)));
    return true;
  };
}

/** Makes the selected lines a new list. A caret in a clause stands for its whole list. */
export function setNumberingScheme(scheme: NumberingScheme): Command {
  return (state, dispatch) => {
    const list = createSchemeList(scheme);
    if (!state.selection.empty || !isInNumberedLine(state)) {
      return formatLines(({ block }) => ({ list, block: block?.startsWith("h") ? block : "ordered" }))(state, dispatch);
    }
    const lineIndexes = findListLines(state.doc, state.selection.$from.index(0));
    return setLists(new Map(lineIndexes.map((index) => [index, list])))(state, dispatch);
  };
}

/** Gives the clause at the selection the number `start` within its level. The later clauses count on from it. */
export function restartNumbering(start: number): Command {
  return (state, dispatch) => {
    if (!isInNumberedLine(state)) return false;
    const lineIndex = state.selection.$from.index(0);
    const line = state.doc.child(lineIndex);
    // Only a definition can have a restart, so the default numbering becomes one.
    const list = getList(line) ?? createSchemeList(NUMBERING_SCHEMES[0]!);
    const convertedLines = getList(line) === undefined ? findListLines(state.doc, lineIndex) : [];
    const lists = new Map(convertedLines.map((index) => [index, list]));
    return setLists(lists.set(lineIndex, restartList(list, getLineFormat(line).indent ?? 0, start)))(state, dispatch);
  };
}

/** Makes the clause at the selection, and the rest of its list, count on from the clauses before it. */
export const continueNumbering: Command = (state, dispatch) => {
  const { doc } = state;
  const lineIndex = state.selection.$from.index(0);
  const previous = doc.children.slice(0, lineIndex).findLast((_, index) => isNumbered(doc, index));
  const list = isInNumberedLine(state) ? getList(doc.child(lineIndex)) : undefined;
  if (previous === undefined || list === undefined || list === getList(previous)) return false;
  const lineIndexes = [...doc.children.keys()].filter(
    (index) => index >= lineIndex && getList(doc.child(index)) === list,
  );
  return setLists(new Map(lineIndexes.map((index) => [index, getList(previous)])))(state, dispatch);
};
