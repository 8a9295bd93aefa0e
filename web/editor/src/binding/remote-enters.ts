import type { Change, Participant } from "@lattice-docs/client";
import { getEditingTimeMillis } from "./editing-clock.js";

/** A remote edit within this time of a local one may have been made without it. */
export const CONCURRENCY_MILLIS = 2000;

/**
 * The other clients that have just pressed Enter. Each takes a newline at its caret for a concurrent Enter, and stays
 * before it. An Enter at the end of the line above that caret must therefore insert its newline at its own index.
 */
export class RemoteEnters {
  #enters: { readonly clientId: string; readonly timeMillis: number }[] = [];

  handleChange({ clientId, delta }: Change): void {
    if (!delta.ops.some(({ insert }) => (insert as string | undefined)?.endsWith("\n"))) return;
    this.#removeExpiredEnters();
    this.#enters.push({ clientId, timeMillis: getEditingTimeMillis() });
  }

  /** Returns whether one of these clients has its caret at `index` of the SDK's copy. */
  hasCaretAt(index: number, participants: readonly Participant[]): boolean {
    this.#removeExpiredEnters();
    return participants.some(
      ({ clientId, selection }) =>
        selection?.head === index && this.#enters.some((enter) => enter.clientId === clientId),
    );
  }

  #removeExpiredEnters(): void {
    const nowMillis = getEditingTimeMillis();
    this.#enters = this.#enters.filter(({ timeMillis }) => nowMillis - timeMillis < CONCURRENCY_MILLIS);
  }
}
