/** Measures the record against the time bounds of promises 3 to 5. */
import { formatSeconds } from "../time.js";
import { type DocumentRecord, type FaultInterval, formatEditId, type SentEdit, type Violation } from "./record.js";

export const RECOVERY_BOUND_MILLIS = 10_000;
export const EDIT_WAIT_RULE = "edits wait at most 10 s";
const CONVERGENCE_BOUND_MILLIS = 2000;
const LATENCY_BOUND_MILLIS = 200;

export interface TimingResult {
  summaryLines: string[];
  violations: Violation[];
}

export function checkTiming(
  records: DocumentRecord[],
  faults: FaultInterval[],
  convergenceMillis: number,
): TimingResult {
  const result: TimingResult = { summaryLines: [], violations: [] };
  const addFigure = (rule: string, isMet: boolean, detail: string) => {
    result.summaryLines.push(detail);
    if (!isMet) {
      result.violations.push({ rule, detail });
    }
  };

  for (const [fault, waitMillis] of findLongestWaits(records, faults)) {
    const name = fault ? `${fault.name} at ${formatSeconds(fault.startedAt)}` : "before any fault";
    const qualifier = fault?.isOutage ? " after the nodes were ready" : "";
    const detail = `${name}: longest wait for an acknowledgement ${formatSeconds(waitMillis)}${qualifier}`;
    addFigure(EDIT_WAIT_RULE, waitMillis <= RECOVERY_BOUND_MILLIS, detail);
  }
  const convergence = `copies matched ${convergenceMillis.toFixed()} ms after typing stopped`;
  addFigure("copies match within 2 s", convergenceMillis <= CONVERGENCE_BOUND_MILLIS, convergence);

  const readerDelays = measureReaderDelays(records, faults);
  addFigure(
    "idle readers receive each edit in time",
    readerDelays.totalMillis <= RECOVERY_BOUND_MILLIS && readerDelays.afterRecoveryMillis <= CONVERGENCE_BOUND_MILLIS,
    `idle readers: longest delay ${formatSeconds(readerDelays.totalMillis)}, and ${formatSeconds(readerDelays.afterRecoveryMillis)} after recovery`,
  );

  const { steady, excluded, slowdowns, deliveries } = collectLatencies(records, faults);
  const requests = new LongestDelays(faults);
  for (const { description, startedAt, at } of records.flatMap(({ answeredRequests }) => answeredRequests)) {
    requests.addDelay(description, startedAt, at);
  }
  addFigure("deliveries take at most 10 s", deliveries.isWithinBound(), deliveries.describeDelays("delivery"));
  addFigure("HTTP requests take at most 10 s", requests.isWithinBound(), requests.describeDelays("HTTP request"));
  if (steady.length > 0) {
    const isMet = getPercentile(steady, 0.99) < LATENCY_BOUND_MILLIS;
    addFigure("p99 is under 200 ms", isMet, `steady state: ${describeLatencies(steady)}`);
  }
  for (const [{ name, startedAt, evictionMillis = 0 }, latencies] of slowdowns) {
    const sorted = Float64Array.from(latencies).sort();
    addFigure(
      `p99 is under 200 ms from ${evictionMillis / 1000} s after a node becomes slow`,
      sorted.length > 0 && getPercentile(sorted, 0.99) < LATENCY_BOUND_MILLIS,
      `${name} at ${formatSeconds(startedAt)}, after ${evictionMillis / 1000} s: ${sorted.length > 0 ? describeLatencies(sorted) : "no deliveries"}`,
    );
  }
  if (excluded.length > 0) {
    result.summaryLines.push(`left out (start, faults and the 10 s after them): ${describeLatencies(excluded)}`);
  }
  return result;
}

/** The longest of some delays, with and without the time within an outage. */
class LongestDelays {
  readonly #outages: FaultInterval[];
  #withOutages = { millis: 0, subject: "none", startedAt: 0, at: 0 };
  #withoutOutages = this.#withOutages;

  constructor(private readonly faults: FaultInterval[]) {
    this.#outages = faults.filter(({ isOutage }) => isOutage);
  }

  addDelay(subject: string, startedAt: number, at: number): void {
    if (at - startedAt > this.#withOutages.millis) {
      this.#withOutages = { millis: at - startedAt, subject, startedAt, at };
    }
    const millis = measureMillisSinceRecovery(startedAt, at, this.#outages);
    if (millis > this.#withoutOutages.millis) {
      this.#withoutOutages = { millis, subject, startedAt, at };
    }
  }

  isWithinBound(): boolean {
    return this.#withoutOutages.millis <= RECOVERY_BOUND_MILLIS;
  }

  describeDelays(kind: string): string {
    const [without, including] = [this.#withoutOutages, this.#withOutages].map(({ millis, subject, startedAt, at }) => {
      const faultName = this.faults.findLast((fault) => fault.startedAt < at)?.name ?? "before any fault";
      return `${formatSeconds(millis)} (${subject} from ${formatSeconds(startedAt)}, ${faultName})`;
    });
    return `longest ${kind} outside outages ${without!}, and with them ${including!}`;
  }
}

/** The time to the last delivery, from the last edit's typing or the recovery from a fault that began before that delivery. */
export function measureConvergenceMillis(
  { sentEdits, streams }: DocumentRecord,
  faults: readonly FaultInterval[],
): number {
  const typedAt = sentEdits.reduce((latest, edit) => Math.max(latest, edit.isForbidden ? 0 : edit.typedAt), 0);
  const deliveredAt = streams.reduce((latest, { batches }) => Math.max(latest, batches.at(-1)?.at ?? 0), 0);
  return measureMillisSinceRecovery(typedAt, deliveredAt, faults);
}

function measureMillisSinceRecovery(startedAt: number, deliveredAt: number, faults: readonly FaultInterval[]): number {
  const fault = faults.findLast((candidate) => candidate.startedAt < deliveredAt);
  return Math.max(0, deliveredAt - Math.max(startedAt, fault ? getRecoveryTime(fault) : 0));
}

/** The longest times from an acknowledgement to the entry's first arrival at a reader. Time within an outage does not count. */
function measureReaderDelays(records: DocumentRecord[], faults: FaultInterval[]) {
  const outages = faults.filter(({ isOutage }) => isOutage);
  let [totalMillis, afterRecoveryMillis] = [0, 0];
  for (const { readerClientIds, streams, acknowledgements } of records) {
    for (const readerClientId of readerClientIds) {
      const batches = streams.filter(({ clientId }) => clientId === readerClientId).flatMap((stream) => stream.batches);
      batches.sort((left, right) => left.at - right.at);
      for (const { seq, at } of acknowledgements) {
        const deliveredAt = batches.find(({ firstSeq, entryCount }) => firstSeq + entryCount > seq)?.at ?? Infinity;
        totalMillis = Math.max(totalMillis, measureMillisSinceRecovery(at, deliveredAt, outages));
        afterRecoveryMillis = Math.max(afterRecoveryMillis, measureMillisSinceRecovery(at, deliveredAt, faults));
      }
    }
  }
  return { totalMillis, afterRecoveryMillis };
}

/** Promise 4 bounds the recovery from a fault that leaves a quorum, however late the nodes report readiness. */
function getRecoveryTime({ isOutage, removedAt, endedAt }: FaultInterval): number {
  return isOutage ? endedAt : Math.min(endedAt, removedAt + RECOVERY_BOUND_MILLIS);
}

function getTimedEdits(record: DocumentRecord): Map<string, SentEdit> {
  return new Map(record.sentEdits.filter((edit) => !edit.isDelayed).map((edit) => [formatEditId(edit), edit]));
}

/** Attributes each wait to the last fault that began before it ended. Time within an outage does not count. */
function findLongestWaits(records: DocumentRecord[], faults: FaultInterval[]): Map<FaultInterval | undefined, number> {
  const longestWaits = new Map([undefined, ...faults].map((fault) => [fault, 0]));
  for (const record of records) {
    const unacknowledgedEdits = getTimedEdits(record);
    for (const acknowledgement of record.acknowledgements) {
      const id = formatEditId(acknowledgement);
      const edit = unacknowledgedEdits.get(id);
      if (edit) {
        unacknowledgedEdits.delete(id);
        const earlierFaults = faults.filter(({ startedAt }) => startedAt < acknowledgement.at);
        const waitStart = Math.max(edit.typedAt, earlierFaults.findLast(({ isOutage }) => isOutage)?.endedAt ?? 0);
        const fault = earlierFaults.at(-1);
        longestWaits.set(fault, Math.max(longestWaits.get(fault)!, acknowledgement.at - waitStart));
      }
    }
  }
  return longestWaits;
}

/**
 * Returns the sorted times from typing an edit to its arrival at each other client that was connected then.
 * `deliveries` also covers clients that reconnected meanwhile.
 */
function collectLatencies(records: DocumentRecord[], faults: FaultInterval[]) {
  const steady: number[] = [];
  const excluded: number[] = [];
  const slowdowns = new Map(
    faults.filter(({ evictionMillis }) => evictionMillis !== undefined).map((fault) => [fault, [] as number[]]),
  );
  const deliveries = new LongestDelays(faults);
  const startedAt = Math.min(...records.flatMap(({ creations }) => creations[0]?.at ?? []));
  const unsteadyIntervals = [{ startedAt, endedAt: startedAt }, ...faults];
  for (const record of records) {
    const timedEdits = getTimedEdits(record);
    const editsByIndex = record.log.map((entry) => timedEdits.get(formatEditId(entry)));
    for (const { clientId, openedAt, batches } of record.streams.filter(({ isTimed }) => isTimed)) {
      for (const { firstSeq, entryCount, at } of batches) {
        for (const edit of editsByIndex.slice(firstSeq - 1, firstSeq - 1 + entryCount)) {
          if (!edit || edit.clientId === clientId) {
            continue;
          }
          deliveries.addDelay(record.id, edit.typedAt, at);
          if (edit.typedAt >= openedAt) {
            const isExcluded = unsteadyIntervals.some(
              (interval) => at >= interval.startedAt && edit.typedAt <= interval.endedAt + RECOVERY_BOUND_MILLIS,
            );
            (isExcluded ? excluded : steady).push(at - edit.typedAt);
            for (const [fault, latencies] of slowdowns) {
              const isExempt = record.pinnedRoutes.has(`${edit.clientId}@${fault.slowGatewayUrl ?? ""}`);
              if (
                !isExempt &&
                edit.typedAt >= fault.startedAt + (fault.evictionMillis ?? 0) &&
                edit.typedAt <= fault.removedAt
              ) {
                latencies.push(at - edit.typedAt);
              }
            }
          }
        }
      }
    }
  }
  return {
    steady: Float64Array.from(steady).sort(),
    excluded: Float64Array.from(excluded).sort(),
    slowdowns,
    deliveries,
  };
}

function getPercentile(sortedValues: Float64Array, fraction: number): number {
  return sortedValues[Math.ceil(sortedValues.length * fraction) - 1]!;
}

function describeLatencies(sortedMillis: Float64Array): string {
  const [p50, p99, max] = [0.5, 0.99, 1].map((fraction) => getPercentile(sortedMillis, fraction).toFixed());
  return `${sortedMillis.length} deliveries, p50 ${p50!} ms, p99 ${p99!} ms, max ${max!} ms`;
}
