// Compares the Java code with quill-delta on fresh cases. Usage: npm test -- [CASE_COUNT] [SEED]
import { spawnSync } from "node:child_process";
import { randomInt } from "node:crypto";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createOperationCases, writeCases } from "./vectors.js";

const [caseCount = 100_000, seed = randomInt(2 ** 32)] = process.argv.slice(2).map(Number);
if (!Number.isInteger(caseCount) || caseCount <= 0 || !Number.isInteger(seed)) {
  throw new Error(`caseCount=${caseCount} must be a positive integer, and seed=${seed} an integer`);
}
console.log(`caseCount=${caseCount} seed=${seed}`);
const directory = mkdtempSync(join(tmpdir(), "lattice-vectors-"));
try {
  const casesPath = join(directory, "delta-operations.json");
  writeCases(casesPath, createOperationCases(seed, caseCount));
  const result = spawnSync(
    "mvn",
    [
      "-B",
      "-q",
      "-pl",
      "protocol",
      "-am",
      "test",
      "-Dtest=QuillDeltaDifferentialTest",
      `-Dlattice.operationCases=${casesPath}`,
    ],
    { cwd: new URL("../..", import.meta.url), stdio: "inherit" },
  );
  if (result.error) {
    throw result.error;
  }
  process.exitCode = result.status ?? 1;
} finally {
  rmSync(directory, { recursive: true });
}
