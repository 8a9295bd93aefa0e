import { wrapError, type LatticeError } from "../errors.js";
import type { Runtime } from "../platform/runtime.js";

/** A store that takes longer counts as failed until it answers. IndexedDB waits forever behind a blocked deletion. */
const STORE_TIMEOUT_MILLIS = 3000;

/** Watches one document's calls to the edit store, and reports when they start to fail and when they work again. */
export class StoreMonitor {
  readonly #runtime: Runtime;
  readonly #onChange: (error: LatticeError | null) => void;
  readonly #failingOperations = new Set<string>();

  constructor(runtime: Runtime, onChange: (error: LatticeError | null) => void) {
    this.#runtime = runtime;
    this.#onChange = onChange;
  }

  /**
   * Resolves with the result of `call`, or with null if it fails. After a timeout it calls `onTimeout` and keeps
   * waiting, because the call may still take effect.
   *
   * @param operation completes the message "Cannot …". Only its own next success clears its failure
   */
  async runOperation<Result>(
    operation: string,
    call: () => Promise<Result>,
    onTimeout?: () => void,
  ): Promise<{ result: Result } | null> {
    const cancelTimeout = this.#runtime.startTimeout(() => {
      this.#recordFailure(operation, `the edit store has not answered for ${STORE_TIMEOUT_MILLIS} ms`);
      onTimeout?.();
    }, STORE_TIMEOUT_MILLIS);
    try {
      const result = await call();
      if (this.#failingOperations.delete(operation) && this.#failingOperations.size === 0) this.#onChange(null);
      return { result };
    } catch (error) {
      this.#recordFailure(operation, error);
      return null;
    } finally {
      cancelTimeout();
    }
  }

  #recordFailure(operation: string, cause: unknown): void {
    const wasWorking = this.#failingOperations.size === 0;
    this.#failingOperations.add(operation);
    if (wasWorking) this.#onChange(wrapError(cause, "storage_failed", `Cannot ${operation}`));
  }
}
