import type { Edit } from "../delta/edit.js";
import type { Content } from "../delta/line-format-repair.js";
import { Rope } from "../rope/rope.js";

export interface ContentSource {
  readonly seq: number;
  readonly generation: number;
  /** Returns the content of the version `seq`. */
  getStoredContent(): Content;
}

/**
 * The content of the version that a recovery has reached. A record has no content, so this is that of the open document,
 * followed by the entries that only the recovery has received. It copies the content only if that is read.
 */
export class RecoveredContent {
  readonly #source: ContentSource;
  readonly #baseSeq: number;
  #version: { seq: number; readonly rope: Rope } | null = null;
  #entries: { readonly seq: number; readonly edit: Edit }[] = [];

  /** @param baseSeq the version before the first call of `addEntry` */
  constructor(source: ContentSource, baseSeq: number) {
    this.#source = source;
    this.#baseSeq = baseSeq;
  }

  addEntry(seq: number, logged: Edit): void {
    if (seq > (this.#version ?? this.#source).seq) this.#entries.push({ seq, edit: logged.clone() });
  }

  /** Returns null while the open document is before `baseSeq`, or until `seq` has reached the version that was copied. */
  readContent(seq: number, generation: number): Content | null {
    const source = this.#source;
    if (this.#version === null) {
      if (source.seq < this.#baseSeq || source.generation !== generation) return null;
      const { length, readRange } = source.getStoredContent();
      this.#version = { seq: source.seq, rope: new Rope(readRange(0, length)) };
    }
    const version = this.#version;
    for (const entry of this.#entries.splice(0)) {
      if (entry.seq <= version.seq) continue;
      version.rope.applyEdit(entry.edit);
      version.seq = entry.seq;
    }
    const { rope } = version;
    return version.seq === seq ? { length: rope.length, readRange: (start, end) => rope.readRange(start, end) } : null;
  }
}
