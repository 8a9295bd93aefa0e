/** One of a browser's six HTTP/1.1 connections to a host must stay free for sending edits. */
const SLOT_COUNT = 5;

/**
 * Reserves one of the connections that this origin's tabs may use for streams with cookies, until `signal` aborts.
 * Throws if all are in use.
 */
export async function reserveStreamSlot(url: string, signal: AbortSignal): Promise<void> {
  if (new URL(url).origin !== globalThis.origin || !globalThis.isSecureContext) return;
  // HTTP/2 has no such limit. A response of the service worker names no protocol, so any of this origin's counts.
  const responses = performance.getEntriesByType("resource") as PerformanceResourceTiming[];
  if (responses.some(({ name, nextHopProtocol }) => name.startsWith(`${origin}/`) && /^h\d/.test(nextHopProtocol)))
    return;
  const closure = new Promise((resolve) => signal.addEventListener("abort", resolve, { once: true }));
  for (let slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++) {
    signal.throwIfAborted();
    const isReserved = await new Promise<boolean>((resolve, reject) => {
      const holdLock = (lock: Lock | null) => {
        resolve(lock !== null);
        return lock && closure;
      };
      navigator.locks.request(`lattice-stream-${slotIndex}`, { ifAvailable: true }, holdLock).catch(reject);
    });
    if (isReserved) return;
  }
  throw new Error(`this browser already has ${SLOT_COUNT} HTTP streams with cookies`);
}
