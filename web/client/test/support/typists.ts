import { setTimeout as sleep } from "node:timers/promises";
import { expect } from "vitest";
import { Delta, type Client, type LatticeDocument, type Op } from "../../src/node.js";
import { RandomEdits } from "./random-edits.js";

const KEYSTROKE_INTERVAL_MILLIS = 30;
const FIRST_KEY_CODE = 0x3400;
/** Promise 4 allows 10 s for a fault. */
export const RECOVERY_TIMEOUT_MILLIS = 10_000;
const CONVERGENCE_TIMEOUT_MILLIS = 2000;
const IDLE_HEARTBEAT_MILLIS = 4000;

/** Inserts unique characters, and formats text, in every copy. Returns a function that stops and returns the keys. */
export function startTyping(documents: readonly LatticeDocument[]): () => string[] {
  const random = new RandomEdits(1);
  const keys: string[] = [];
  const timer = setInterval(() => {
    for (const document of documents) {
      const key = String.fromCharCode(FIRST_KEY_CODE + keys.length);
      let index = random.drawInteger(document.getLength());
      if (/[\udc00-\udfff]/.test(document.getText(index, index + 1))) index++;
      const delta = new Delta().retain(index).insert(key);
      if (/[^\n\ud800-\udbff]/.test(document.getText(index, index + 1)))
        delta.retain(1, { bold: random.drawItem([true, null]) });
      keys.push(key);
      void document.submit(delta);
    }
  }, KEYSTROKE_INTERVAL_MILLIS);
  return () => {
    clearInterval(timer);
    return keys;
  };
}

/** Waits until every copy has applied 200 more entries, which six typists make in a second. */
export async function waitForEdits(documents: readonly LatticeDocument[]): Promise<void> {
  const expectedSeq = Math.max(...documents.map(({ seq }) => seq)) + 200;
  await expect.poll(() => Math.min(...documents.map(({ seq }) => seq))).toBeGreaterThanOrEqual(expectedSeq);
}

/** Expects every copy to be saved and equal to the stored document, which must hold each of `keys` once. */
export async function expectConvergence(
  client: Client,
  documents: readonly LatticeDocument[],
  keys: readonly string[] = [],
): Promise<void> {
  const getStatuses = () => documents.map(({ error, status }) => error ?? status);
  const expectedStatuses = documents.map(() => "saved");
  await expect.poll(getStatuses, { timeout: RECOVERY_TIMEOUT_MILLIS }).toEqual(expectedStatuses);
  const stored = await client.requestJson<{ seq: number; content: { ops: Op[] } }>(`/v1/documents/${documents[0]!.id}`);
  for (const document of documents) {
    await expect.poll(() => document.seq, { timeout: CONVERGENCE_TIMEOUT_MILLIS }).toBe(stored.seq);
    expect(document.getContents().ops).toEqual(stored.content.ops);
  }
  const keySet = new Set(keys);
  expect(
    Array.from(documents[0]!.getText())
      .filter((character) => keySet.has(character))
      .sort(),
  ).toEqual(keys);
  // By then, heartbeats have carried the stored checksum.
  await sleep(IDLE_HEARTBEAT_MILLIS);
  expect(getStatuses()).toEqual(expectedStatuses);
}
