// A run is an insert component: text whose code units all have the same attributes.
import { Delta, type Attributes, type Op } from "./delta.js";

/** Compares two attribute maps. Their values are primitives, and an empty map is always `undefined`. */
export function areAttributesEqual(left: Attributes | undefined, right: Attributes | undefined): boolean {
  if (left === right) return true;
  if (left === undefined || right === undefined) return false;
  const keys = Object.keys(left);
  return keys.length === Object.keys(right).length && keys.every((key) => left[key] === right[key]);
}

export function createRun(text: string, attributes: Attributes | undefined): Op {
  return attributes === undefined ? { insert: text } : { insert: text, attributes };
}

/** Appends `text` to `runs`, and merges it into the last run if their attributes are equal. */
export function appendRun(runs: Op[], text: string, attributes: Attributes | undefined): void {
  const last = runs.at(-1);
  if (last !== undefined && areAttributesEqual(last.attributes, attributes)) {
    last.insert = (last.insert as string) + text;
  } else {
    runs.push(createRun(text, attributes));
  }
}

/** Appends `source` to `runs` with the attribute changes of a retain applied. */
export function appendFormattedRuns(runs: Op[], source: readonly Op[], changes: Attributes | undefined): void {
  for (const { insert, attributes } of source) {
    appendRun(runs, insert as string, changes ? Delta.AttributeMap.compose(attributes, changes, false) : attributes);
  }
}

export function getRunText(runs: readonly Op[]): string {
  return runs.map((run) => run.insert as string).join("");
}
