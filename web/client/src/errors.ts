/** An error with a stable `code`: one of the server's, or one of the SDK's own that docs/sdk.md lists. */
export class LatticeError extends Error {
  override readonly name = "LatticeError";

  constructor(
    readonly code: string,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** Returns `cause` if it is a `LatticeError`, and otherwise wraps it in one with `code`. */
export function toLatticeError(cause: unknown, code: string, context: string): LatticeError {
  if (cause instanceof LatticeError) return cause;
  return new LatticeError(code, `${context}: ${cause instanceof Error ? cause.message : String(cause)}`, { cause });
}
