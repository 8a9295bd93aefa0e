import type { Delta } from "../delta/delta.js";
import type { Edit } from "../delta/edit.js";
import type { Change } from "../types.js";

/** Builds its `Delta` only if a listener asks for it. */
export class LazyChange implements Change {
  readonly #edit: Edit;
  #delta: Delta | null = null;

  constructor(
    readonly source: Change["source"],
    edit: Edit,
    readonly seq: number,
    readonly user: string,
    readonly clientId: string,
  ) {
    this.#edit = edit;
  }

  get delta(): Delta {
    return (this.#delta ??= this.#edit.toDelta());
  }

  get insertedLength(): number {
    return this.#edit.insertedLength;
  }

  get deletedLength(): number {
    return this.#edit.deletedLength;
  }

  transformPosition(index: number): number {
    return this.#edit.transformPosition(index);
  }

  toJSON(): object {
    const { source, delta, seq, user, clientId } = this;
    return { source, delta, seq, user, clientId };
  }
}
