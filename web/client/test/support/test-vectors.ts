import { readFileSync } from "node:fs";

/** Reads one of the files that the Java tests also run. test-vectors/README.md describes them. */
export function readVectors<Vector>(name: string): Vector[] {
  return JSON.parse(
    readFileSync(new URL(`../../../../test-vectors/${name}.json`, import.meta.url), "utf8"),
  ) as Vector[];
}
