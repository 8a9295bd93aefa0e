import { readdir, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { expect } from "vitest";
import { POLL_OPTIONS } from "./editor-window.js";

const PARTIAL_FILE = /\.(part|crdownload)$/;

/**
 * Waits for one non-empty file in `directory`, deletes it and returns its bytes. Firefox gives Playwright no event for
 * the download of a blob.
 */
export async function takeBinaryDownload(directory: string): Promise<Buffer> {
  let bytes = Buffer.alloc(0);
  const tryTakingFile = async () => {
    const [name, ...otherNames] = await readdir(directory);
    if (name === undefined || otherNames.length > 0 || PARTIAL_FILE.test(name)) return false;
    bytes = await readFile(join(directory, name));
    if (bytes.length > 0) await rm(join(directory, name));
    return bytes.length > 0;
  };
  await expect.poll(tryTakingFile, POLL_OPTIONS).toBe(true);
  return bytes;
}

export async function takeDownload(directory: string): Promise<string> {
  return (await takeBinaryDownload(directory)).toString("utf8");
}
