// Finds the wrong results of concurrent decisions from the log and the users' screens. It uses no code of src/suggestions.
import { Delta, type Attributes } from "../../../src/delta/delta.js";
import type { LogEntry } from "../fake-log.js";

/** Each character of a schedule that can change is unique, and is its own identity. Only those are not ASCII. */
function readCharacters(content: Delta): Map<string, Attributes> {
  return new Map(
    content.ops.flatMap(({ insert, attributes = {} }) =>
      Array.from((insert as string).replace(/[\n -~]/g, ""), (character) => [character, attributes] as const),
    ),
  );
}

function hasKey(attributes: Attributes, prefix: string): boolean {
  return Object.keys(attributes).some((key) => key.startsWith(prefix));
}

function isUndisputed(attributes: Attributes | undefined): attributes is Attributes {
  return attributes !== undefined && !hasKey(attributes, "ins") && !hasKey(attributes, "del:");
}

/** Follows one schedule, in which users only suggest, decide, undo and redo. */
export class SuggestionOracle {
  #content = new Delta();
  #entryCount = 0;
  /** Each is a character and a value that it had without a suggestion on the screen of an editor who had just decided. */
  readonly #reviewedFormats = new Set<string>();
  readonly #lastClientIds = new Map<string, string>();
  /** Each is a character and a key that it has had in the log. */
  readonly #loggedKeys = new Set<string>();
  /** By client and character, the keys of the marks that it had before the client's decisions of this round. */
  readonly #resolvedKeys = new Map<string, string[]>();
  /** The characters that an editor has deleted in this round although it had their conflict on screen. */
  readonly #deletedInConflict = new Set<string>();
  /** By client, the characters whose insertion it has accepted and has not undone in this round. */
  readonly #acceptedInsertions = new Map<string, Set<string>>();

  /** Call with the screens of an editor before and after a decision, an undo or a redo, and the text that was marked before it. */
  recordDecision(clientId: string, before: Delta, after: Delta, markedText: string): void {
    const [oldCharacters, characters] = [readCharacters(before), readCharacters(after)];
    const accepted = this.#acceptedInsertions.get(clientId) ?? new Set();
    this.#acceptedInsertions.set(clientId, accepted);
    for (const character of accepted) if (!isUndisputed(characters.get(character))) accepted.delete(character);
    for (const [character, attributes] of oldCharacters) {
      if (markedText.includes(character) && !characters.has(character)) this.#deletedInConflict.add(character);
      const keys = Object.keys(attributes).filter((key) => key.includes(":") && !characters.get(character)?.[key]);
      this.#resolvedKeys.set(clientId + character, keys.concat(this.#resolvedKeys.get(clientId + character) ?? []));
    }
    for (const [character, attributes] of characters) {
      const old = oldCharacters.get(character);
      if (old?.ins !== undefined && isUndisputed(attributes)) accepted.add(character);
      if (old === undefined || describeMarks(old) !== describeMarks(attributes))
        for (const format of listDirectFormats(attributes)) this.#reviewedFormats.add(character + format);
    }
  }

  /** Returns, by character, why its line needs a conflict mark. `entries` is the whole log at the end of a round. */
  listFaults(entries: readonly LogEntry[]): Map<string, string> {
    const faults = new Map<string, string>();
    const deletedInsertions = new Set<string>();
    const changed = new Set<string>();
    for (const { clientId, delta } of entries.slice(this.#entryCount)) {
      const before = readCharacters(this.#content);
      this.#content = this.#content.compose(delta);
      const after = readCharacters(this.#content);
      for (const [character, attributes] of before) {
        const result = after.get(character);
        if (JSON.stringify(result) === JSON.stringify(attributes)) continue;
        for (const key of Object.keys(result ?? {})) this.#loggedKeys.add(character + key);
        // An editor's suggestion and its acceptance can be composed into one direct edit.
        const isComposed = this.#resolvedKeys
          .get(clientId + character)
          ?.some((key) => !this.#loggedKeys.has(character + key));
        const isForeign = !isComposed && this.#lastClientIds.get(character) !== clientId;
        if (result === undefined && attributes.ins !== undefined) deletedInsertions.add(character);
        if (isForeign && result === undefined && isUndisputed(attributes))
          faults.set(character, "was deleted without a suggestion");
        if (isForeign && result !== undefined && describeFormats(result) !== describeFormats(attributes))
          if (!hasKey(attributes, "format:") && !hasKey(result, "format:"))
            faults.set(character, "was formatted without a suggestion");
        if (result === undefined || describeMarks(result) !== describeMarks(attributes))
          this.#lastClientIds.set(character, clientId);
        changed.add(character);
      }
    }
    this.#entryCount = entries.length;
    const characters = readCharacters(this.#content);
    for (const [character, fault] of faults)
      if (characters.has(character) === fault.includes("deleted")) faults.delete(character);
    for (const character of [...this.#acceptedInsertions.values()].flatMap((accepted) => [...accepted]))
      if (deletedInsertions.has(character) && !characters.has(character) && !this.#deletedInConflict.has(character))
        faults.set(character, "was accepted and is absent");
    this.#acceptedInsertions.clear();
    this.#resolvedKeys.clear();
    this.#deletedInConflict.clear();
    for (const [character, attributes] of characters) {
      for (const format of changed.has(character) && !attributes.ins ? listDirectFormats(attributes) : [])
        if (!this.#reviewedFormats.has(character + format)) faults.set(character, `has the unreviewed ${format}`);
    }
    return faults;
  }
}

/** Returns the formats of a character, apart from the suggested ones. */
function listDirectFormats(attributes: Attributes): string[] {
  const marks = Object.entries(attributes).flatMap(([key, value]) => (key.startsWith("format:") ? String(value) : []));
  const isSuggested = (key: string) =>
    marks.some((mark) => new RegExp(`\\t${key}\\t[^\\t]*\\t${String(attributes[key])}(\\t|$)`).test(mark));
  return ["bold", "link"]
    .filter((key) => attributes[key] && !isSuggested(key))
    .map((key) => `${key}=${String(attributes[key])}`);
}

function describeFormats({ bold, link }: Attributes): string {
  return JSON.stringify({ bold, link });
}

function describeMarks(attributes: Attributes): string {
  return Object.keys(attributes)
    .filter((key) => key !== "bold" && key !== "link")
    .sort()
    .join();
}
