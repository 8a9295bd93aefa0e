/** An error with a stable `code`: one of the server's, or one of the SDK's own that docs/integrators/sdk.md lists. */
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

export function wrapError(cause: unknown, code: string, context: string): LatticeError {
  return new LatticeError(code, `${context}: ${cause instanceof Error ? cause.message : String(cause)}`, { cause });
}

/** Node.js reports every network failure as "fetch failed" or "terminated", with the reason in `cause`. */
export function describeFetchFailure(error: unknown): string {
  return (((error as Error).cause ?? error) as Error).message;
}
