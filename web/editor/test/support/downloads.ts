import { readdir, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { expect } from "vitest";
import { POLL_OPTIONS } from "./editor-window.js";

const PARTIAL_FILE = /\.(part|crdownload)$/;

/**
 * Waits for one non-empty file in `directory`, deletes it and returns its text. Firefox gives Playwright no event for
 * the download of a blob.
 */
export async function takeDownload(directory: string): Promise<string> {
  let text = "";
  const tryTakingFile = async () => {
    const [name, ...otherNames] = await readdir(directory);
    if (name === undefined || otherNames.length > 0 || PARTIAL_FILE.test(name)) return false;
    text = await readFile(join(directory, name), "utf8");
    if (text !== "") await rm(join(directory, name));
    return text !== "";
  };
  await expect.poll(tryTakingFile, POLL_OPTIONS).toBe(true);
  return text;
}
