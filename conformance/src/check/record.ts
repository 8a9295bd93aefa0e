/** What clients sent and got back. Times are milliseconds of `getNowMillis`. */
import type { Delta } from "../protocol/delta.js";
import type { EditId, Entry } from "../protocol/messages.js";

/** The first transmission of an edit. The oracle derives every resent form from it. */
export interface SentEdit extends EditId {
  baseSeq: number;
  delta: Delta;
  typedAt: number;
  sentAt: number;
  /** The edit is invalid or follows an invalid one, so it must never be logged. */
  isForbidden?: boolean;
  /** The sender delays its own traffic on purpose, so no time bound applies. */
  isDelayed?: boolean;
}

export interface Acknowledgement extends EditId {
  seq: number;
  at: number;
}

/** An entry as some client first saw it, on a stream or in a page of the log. */
export interface Observation {
  seq: number;
  entry: Entry;
  at: number;
}

/** A version that a client read or computed. `seq` is 0 for `document_not_found`. */
export interface Version {
  source: string;
  seq: number;
  digest?: string;
  checksum?: number;
  /** Set for a read that must include everything that anybody had seen by this time. */
  linearizableAfter?: number;
  at: number;
}

/** The `EDITS` messages of one WebSocket connection. */
export interface Stream {
  clientId: string;
  startSeq: number;
  /** Whether the delivery times count toward the latency promise. */
  isTimed: boolean;
  openedAt: number;
  batches: { firstSeq: number; entryCount: number; at: number }[];
}

export interface Creation {
  user: string;
  content: Delta;
  /** Undefined if the outcome is unknown. */
  status: 201 | 409 | undefined;
  at: number;
}

/** An answered `POST /restore`. */
export interface Restore extends EditId {
  baseSeq: number;
  /** Undefined after `seq_mismatch`. */
  seq: number | undefined;
}

/** An HTTP request, from its first transmission to the answer of its last one. */
export interface AnsweredRequest {
  description: string;
  startedAt: number;
  at: number;
}

export class DocumentRecord {
  readonly creations: Creation[] = [];
  readonly sentEdits: SentEdit[] = [];
  readonly restores: Restore[] = [];
  readonly answeredRequests: AnsweredRequest[] = [];
  readonly acknowledgements: Acknowledgement[] = [];
  /** Keyed by the number and the received bytes, so that only differing copies of an entry take memory. */
  readonly observations = new Map<string, Observation>();
  readonly versions: Version[] = [];
  readonly streams: Stream[] = [];
  /** The clients that never type, and stay connected throughout the run. */
  readonly readerClientIds: string[] = [];
  /** Where the clients that choose gateways without regard to their health have sent edits, as `clientId@gatewayUrl`. */
  readonly pinnedRoutes = new Set<string>();
  /** Responses that the documentation rules out, whatever the log contains. */
  readonly unexpectedResponses: string[] = [];
  /** The stored log, read after the run. */
  log: (Entry & { seq: number })[] = [];

  constructor(readonly id: string) {}
}

export interface FaultInterval {
  name: string;
  /** More than a minority is down, so edits may wait until `endedAt`. */
  isOutage: boolean;
  /** One node is slow until `removedAt`, and must have lost its work this long after `startedAt`. */
  evictionMillis?: number | undefined;
  /** That node's own URL, if it is a gateway. */
  slowGatewayUrl?: string;
  startedAt: number;
  /** When the injection ended: processes were started or resumed, and links were restored. */
  removedAt: number;
  /** When every node was ready again. */
  endedAt: number;
}

export interface Violation {
  rule: string;
  detail: string;
}

export function formatEditId(id: EditId): string {
  return `${id.user}/${id.clientId}/${id.clientSeq}`;
}
