import { readFileSync } from "node:fs";
import { expect, it } from "vitest";

const SOURCE_PATH = "ot/src/main/resources/dev/lattice/ot/schema.txt";

it("has the schema table that the server loads", async () => {
  const rows = readFileSync(new URL(`../../../../${SOURCE_PATH}`, import.meta.url), "utf8")
    .split("\n")
    .filter((row) => row !== "" && !row.startsWith("#"))
    .map((row) => `  ${JSON.stringify(row.replace(/ +# .*/, "").split(/ +/))},\n`);
  const header = `// Generated from ${SOURCE_PATH}, which says how.\n// prettier-ignore\n`;
  await expect(
    `${header}export const SCHEMA_TABLE: readonly (readonly string[])[] = [\n${rows.join("")}];\n`,
  ).toMatchFileSnapshot("../../src/delta/schema-table.ts");
});
