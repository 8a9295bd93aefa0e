import { type DocumentHistory, LatticeError } from "@lattice-docs/client";
import type { NoticeList } from "./notices.js";

/** After these errors, an attempt may have taken effect. */
const UNKNOWN_OUTCOME_CODES = ["unavailable", "http_error", "internal_error", "overloaded", "rate_limited"];

export interface CancellableWrite<Result> {
  /** Of the document that the request changes. */
  readonly history: DocumentHistory;
  readonly notices: NoticeList;
  readonly signal: AbortSignal;
  /** Tells the user how to learn the outcome, if `signal` aborts too late. */
  readonly outcomeHint: string;
  /** Must pass `signal` to the request. */
  readonly sendRequest: () => Promise<Result>;
}

/**
 * Sends a request that changes stored data, unless `signal` aborts first. If it aborts once the request may have
 * arrived, a notice says so.
 */
export async function sendCancellableWrite<Result>(write: CancellableWrite<Result>): Promise<Result> {
  const { history, notices, signal, outcomeHint, sendRequest } = write;
  // A browser cannot tell whether a failed request was sent, and the operating system may deliver an aborted one when
  // the network returns. So it is a read that waits for the network.
  await history.readFreeze({ signal }).catch((error: unknown) => {
    if (signal.aborted || isOutcomeUnknown(error)) throw error;
  });
  signal.throwIfAborted();
  const showNotice = () =>
    notices.show("cancellation", {
      title: "It was too late to cancel.",
      message: `The request had been sent and may still take effect, but it will not be repeated. ${outcomeHint}`,
    });
  signal.addEventListener("abort", showNotice);
  return sendRequest().catch((error: unknown) => {
    if (!isOutcomeUnknown(error)) signal.removeEventListener("abort", showNotice);
    throw error;
  });
}

function isOutcomeUnknown(error: unknown): boolean {
  return error instanceof LatticeError && UNKNOWN_OUTCOME_CODES.includes(error.code);
}
