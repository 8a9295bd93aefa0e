import type { LocatedEdit } from "../declarations/addresses.js";
import type { Delta } from "../delta/delta.js";
import type { Change } from "../types.js";

/** Builds its `Delta` only if a listener asks for it. */
export class LazyChange implements Change {
  readonly #located: LocatedEdit;
  #delta: Delta | null = null;

  constructor(
    readonly source: Change["source"],
    located: LocatedEdit,
    readonly seq: number,
    readonly user: string,
    readonly clientId: string,
  ) {
    this.#located = located;
  }

  get delta(): Delta {
    return (this.#delta ??= this.#located.edit.toDelta());
  }

  get insertedLength(): number {
    return this.#located.edit.insertedLength;
  }

  get deletedLength(): number {
    return this.#located.edit.deletedLength;
  }

  transformPosition(index: number): number {
    return this.#located.edit.transformPosition(index);
  }

  getLocatedEdit(): LocatedEdit {
    return this.#located;
  }

  toJSON(): object {
    const { source, delta, seq, user, clientId } = this;
    return { source, delta, seq, user, clientId };
  }
}
