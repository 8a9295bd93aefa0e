import { setTimeout as sleep } from "node:timers/promises";
import { vi } from "vitest";
import { type Attributes, Delta, type LatticeDocument } from "../../../src/node.js";
import type { Caller } from "./caller.js";

/** Longer than the 1 s after which a displayed change counts as seen. */
export const SEEN_DELAY_MILLIS = 1500;

/** Returns the index of the first occurrence of `text` in `copy`. */
export function findIndex(copy: LatticeDocument, text: string): number {
  const index = copy.getText().indexOf(text);
  if (index < 0) throw new Error(`The copy lacks text=${JSON.stringify(text)}`);
  return index;
}

export const createInsert = (copy: LatticeDocument, nextText: string, text: string): Delta =>
  new Delta().retain(findIndex(copy, nextText)).insert(text);
export const createDelete = (copy: LatticeDocument, text: string): Delta =>
  new Delta().retain(findIndex(copy, text)).delete(text.length);
export const createFormat = (copy: LatticeDocument, text: string, attributes: Attributes): Delta =>
  new Delta().retain(findIndex(copy, text)).retain(text.length, attributes);

/** Waits until the owner has checked every edit of `copies`, and each has displayed the result for SEEN_DELAY_MILLIS. */
export async function waitUntilSeen(api: Caller, id: string, ...copies: LatticeDocument[]): Promise<void> {
  await Promise.all(copies.map((copy) => copy.waitUntilSaved()));
  await api.listConflicts(id);
  const { seq } = await api.readDocument(id);
  await vi.waitUntil(() => copies.every((copy) => copy.seq >= seq), 30_000);
  await sleep(SEEN_DELAY_MILLIS);
}
