import type { Delta } from "@lattice-docs/client";

/** Covers a round trip and the other user's first few keystrokes. */
const DETECTION_PERIOD_MILLIS = 3000;

/**
 * Detects another user's insert in a passage that this user has just replaced. Two concurrent
 * replacements of "100", by "200" and by "300", converge to "200300", which neither user wrote.
 * Indexes refer to the content on screen.
 */
export class OverlapDetector {
  #replacement: { from: number; to: number; expiryMillis: number } | null = null;

  recordLocalEdit(edit: Delta): void {
    const [first] = edit.ops;
    const isReplacement =
      edit.ops.some(({ insert }) => insert !== undefined) &&
      edit.ops.some((operation) => operation.delete !== undefined);
    if (isReplacement) {
      const from = typeof first?.retain === "number" ? first.retain : 0;
      this.#replacement = { from, to: from, expiryMillis: performance.now() + DETECTION_PERIOD_MILLIS };
    }
    if (this.#replacement === null) return;
    this.#replacement.from = edit.transformPosition(this.#replacement.from, true);
    this.#replacement.to = edit.transformPosition(this.#replacement.to, false);
  }

  /** Returns true for the first overlapping edit after each replacement. */
  recordRemoteEdit(edit: Delta): boolean {
    if (this.#replacement !== null && performance.now() > this.#replacement.expiryMillis) this.reset();
    if (this.#replacement === null) return false;
    const { from, to } = this.#replacement;
    this.#replacement.from = edit.transformPosition(from, true);
    this.#replacement.to = edit.transformPosition(to, false);
    const overlaps = this.#replacement.to - this.#replacement.from > to - from;
    if (overlaps) this.reset();
    return overlaps;
  }

  reset(): void {
    this.#replacement = null;
  }
}
