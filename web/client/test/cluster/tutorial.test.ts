import { execFile } from "node:child_process";
import { mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { strFromU8, unzipSync } from "fflate";
import { expect, it, onTestFinished } from "vitest";
import { startLocalCluster } from "../../../test-support/local-cluster.js";
import { LatticeClient } from "../../src/node.js";

const ROOT_DIRECTORY = fileURLToPath(new URL("../../../..", import.meta.url));

function extractBlocks(markdown: string, language: string): string {
  return [...markdown.matchAll(new RegExp(`^\`\`\`${language}\n(.*?)^\`\`\`$`, "gms"))]
    .map((match) => match[1])
    .join("");
}

it("runs the tutorial's program, which prints what the page says", async () => {
  const cluster = await startLocalCluster();
  onTestFinished(() => cluster.stop(), 120_000);
  // Below the workspace, the program's import finds the built SDK.
  const parentDirectory = path.join(ROOT_DIRECTORY, "web/client/target");
  await mkdir(parentDirectory, { recursive: true });
  const directory = await mkdtemp(path.join(parentDirectory, "tutorial-"));
  onTestFinished(() => rm(directory, { recursive: true }));
  const author = new LatticeClient({ urls: cluster.gatewayUrls, token: await cluster.createToken("author") });
  onTestFinished(() => author.close());
  await author.createDocument("template", "The Buyer shall pay within 100 days.\n");
  await writeFile(path.join(directory, "draft.docx"), await author.getHistory("template").exportDocx());
  const tutorial = await readFile(path.join(ROOT_DIRECTORY, "docs/integrators/tutorial.md"), "utf8");
  await writeFile(path.join(directory, "deal.mjs"), extractBlocks(tutorial, "js"));

  const { stdout } = await promisify(execFile)(process.execPath, ["deal.mjs"], {
    cwd: directory,
    env: {
      ...process.env,
      PATH: [ROOT_DIRECTORY, process.env.PATH].join(path.delimiter),
      LATTICE_DATA_DIR: cluster.dataDirectory,
      GATEWAY_URL: cluster.gatewayUrls[0],
      FORCE_COLOR: "0",
    },
  });

  expect(stdout).toBe(extractBlocks(tutorial, "text"));
  const parts = Object.values(unzipSync(await readFile(path.join(directory, "signed.docx"))));
  const signedText = parts.map((part) => strFromU8(part).replace(/<[^>]*>/g, "")).join("");
  expect(signedText).toContain("The Buyer shall pay within 30 days.");
  expect(signedText).not.toContain("could accept");
});
