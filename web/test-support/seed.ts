import { createHash } from "node:crypto";

/** Is added to the tests' fixed seeds. It is 0, except under `lattice test --stress`. */
export const TEST_SEED = Number(process.env.LATTICE_TEST_SEED ?? 0);

/** Returns the same document ID, and so the same shard, for the same `name` in every run with one seed. */
export function deriveDocumentId(name: string): string {
  return `test-${createHash("sha256").update(`${TEST_SEED} ${name}`).digest("hex").slice(0, 32)}`;
}
