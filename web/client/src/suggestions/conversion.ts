// Converts edits that the owner has refused for the role "suggester". Their user is no longer looking at them, so unlike
// `trackEdit`, this also returns what no suggestion can express.
import { Delta, type Attributes, type Op } from "../delta/delta.js";
import { Edit, getOpLength, type RangeReader } from "../delta/edit.js";
import { getMarkKey, getSuggestionId, listSuggestionMarks, type SuggestionMark } from "./marks.js";
import { trackEdit, Tracker } from "./tracking.js";

export interface Conversion {
  readonly edit: Delta;
  /** Turns the result of the refused edit into that of `edit`. */
  readonly correction: Delta;
  /** The changes that `edit` lacks: decisions, and formats that another author has suggested. It has the same base. */
  readonly omitted: Delta;
}

/** A component of an edit. A deletion or a format also has the one run of the base that it changes. */
interface Part {
  readonly op: Op;
  readonly run?: Op;
}

export function convertToSuggestion(refused: Edit, readBase: RangeReader, author: string, id: string): Conversion {
  const tracker = new Tracker(id, author);
  const parts = splitAtRuns(refused, readBase);
  const omittedChanges = new Map<Op, Attributes>();
  /** For each suggestion whose decision is omitted, the kind of mark whose text that decision deletes. */
  const deletedKinds = new Map<string, SuggestionMark["kind"]>();
  for (const { op, run } of parts) {
    if (run === undefined || op.attributes === undefined) continue;
    const before = run.attributes ?? {};
    const after = tracker.trackFormat(before, op.attributes);
    omittedChanges.set(op, selectOmittedChange(op.attributes, after, author));
    for (const mark of listSuggestionMarks(before)) {
      const key = getMarkKey(mark);
      const suggestionId = getSuggestionId(mark);
      if (op.attributes[key] !== null || !(key in after)) continue;
      // A later format can make an accepted one look rejected, so the other kinds take precedence.
      if (mark.kind === "format" && deletedKinds.has(suggestionId)) continue;
      deletedKinds.set(suggestionId, isAcceptance(mark, op.attributes) ? "deletion" : "insertion");
    }
  }
  const isDeletedByDecision = (mark: SuggestionMark) => deletedKinds.get(getSuggestionId(mark)) === mark.kind;
  const [trackable, restoration, omitted] = [new Delta(), new Delta(), new Delta()];
  for (const { op, run } of parts) {
    const length = getOpLength(op);
    // The deletion of one half of a replacement, without the decision on the other, would leave neither text.
    if (op.delete !== undefined && listSuggestionMarks(run!.attributes).some(isDeletedByDecision)) {
      trackable.retain(length);
      restoration.push(run!);
      omitted.push(op);
      continue;
    }
    trackable.push(op);
    if (op.delete === undefined) restoration.retain(length);
    if (op.insert === undefined) omitted.retain(length, omittedChanges.get(op));
  }
  const { edit, correction } = trackEdit(trackable.chop(), readBase, author, id);
  return { edit, correction: restoration.chop().compose(correction), omitted: omitted.chop() };
}

/** `change` removes `mark` from a run that stays. Returns false if that rejects its suggestion. */
function isAcceptance({ kind, changes }: SuggestionMark, change: Attributes): boolean {
  if (kind !== "format") return kind === "insertion";
  return ![...changes].some(([key, { oldValue }]) => change[key] === oldValue);
}

function splitAtRuns(edit: Edit, readBase: RangeReader): Part[] {
  let index = 0;
  return edit.toOps().flatMap((op): Part | Part[] => {
    if (op.insert !== undefined) return { op };
    const start = index;
    index += getOpLength(op);
    if (op.delete === undefined && op.attributes === undefined) return { op };
    return readBase(start, index).map((run) => ({
      op: op.delete === undefined ? { ...op, retain: getOpLength(run) } : { delete: getOpLength(run) },
      run,
    }));
  });
}

/** Returns the part of `change` that `result` lacks. A format that `author` suggests may have another ID there. */
function selectOmittedChange(change: Attributes, result: Attributes, author: string): Attributes {
  const otherMarks = listSuggestionMarks(result).filter((mark) => mark.author !== author);
  const isOmitted = ([key, value]: [string, unknown]) => {
    if ((result[key] ?? null) === value) return false;
    const [mark] = listSuggestionMarks({ [key]: value });
    if (mark?.kind !== "format" || mark.author !== author) return true;
    return [...mark.changes.keys()].some((formatKey) => otherMarks.some(({ changes }) => changes.has(formatKey)));
  };
  return Object.fromEntries(Object.entries(change).filter(isOmitted));
}
