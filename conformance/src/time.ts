import { setTimeout as sleep } from "node:timers/promises";

export { sleep };

/** Every time in the record comes from this monotonic clock. */
export function getNowMillis(): number {
  return performance.now();
}

export function formatSeconds(millis: number): string {
  return `${(millis / 1000).toFixed(1)} s`;
}

export async function waitUntil(
  description: string,
  timeoutMillis: number,
  isSatisfied: () => boolean | Promise<boolean>,
): Promise<void> {
  const deadline = getNowMillis() + timeoutMillis;
  while (!(await isSatisfied())) {
    if (getNowMillis() > deadline) {
      throw new Error(`Timed out after timeoutMillis=${timeoutMillis} waiting until ${description}`);
    }
    await sleep(50);
  }
}
