import { createHash } from "node:crypto";

/** A seeded xorshift generator. Each actor forks its own, so that its choices do not depend on the others' timing. */
export class Random {
  #state: number;

  constructor(private readonly seed: string) {
    this.#state = createHash("sha256").update(seed).digest().readUInt32BE() | 1;
  }

  fork(name: string): Random {
    return new Random(`${this.seed}/${name}`);
  }

  /** Returns an integer from 0 to `bound - 1`. */
  nextInteger(bound: number): number {
    this.#state ^= this.#state << 13;
    this.#state ^= this.#state >>> 17;
    this.#state ^= this.#state << 5;
    return Math.floor(((this.#state >>> 0) / 2 ** 32) * bound);
  }

  nextBoolean(truePercent = 50): boolean {
    return this.nextInteger(100) < truePercent;
  }

  pickElement<T>(elements: readonly T[]): T {
    return elements[this.nextInteger(elements.length)]!;
  }

  shuffleElements<T>(elements: readonly T[]): T[] {
    const remaining = [...elements];
    return elements.map(() => remaining.splice(this.nextInteger(remaining.length), 1)[0]!);
  }
}
