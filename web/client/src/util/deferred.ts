/** A promise that its owner settles. */
export class Deferred<Value> {
  resolve!: (value: Value) => void;
  #reject!: (error: Error) => void;
  readonly promise = new Promise<Value>((resolve, reject) => {
    this.resolve = resolve;
    this.#reject = reject;
  });

  /** Never causes an unhandled rejection, because typing code ignores these promises and listens to events instead. */
  reject(error: Error): void {
    this.promise.catch(() => undefined);
    this.#reject(error);
  }
}
