import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { promisify } from "node:util";

const runProgram = promisify(execFile);

/** Converts the DOCX `file` to the format `extension`, and returns what `readResult` makes of the result's path. */
async function convertFile<Result>(
  file: Buffer,
  extension: string,
  readResult: (resultPath: string) => Promise<Result>,
): Promise<Result> {
  const directory = await mkdtemp(path.join(tmpdir(), "lattice-libreoffice-"));
  try {
    await writeFile(`${directory}/input.docx`, file);
    const options = [`-env:UserInstallation=file://${directory}/profile`, "--headless", "--convert-to", extension];
    await runProgram("soffice", [...options, "--outdir", `${directory}/output`, `${directory}/input.docx`]);
    return await readResult(`${directory}/output/input.${extension}`);
  } finally {
    await rm(directory, { recursive: true, maxRetries: 10 });
  }
}

/** Returns the DOCX `file` as LibreOffice saves it. */
export function saveWithLibreOffice(file: Buffer): Promise<Buffer> {
  return convertFile(file, "docx", (resultPath) => readFile(resultPath));
}

/** Prints the DOCX `file` to PDF, and returns the output of `pdftotext` with `options`. */
export function readPrintedText(file: Buffer, ...options: string[]): Promise<string> {
  return convertFile(
    file,
    "pdf",
    async (resultPath) => (await runProgram("pdftotext", [...options, resultPath, "-"])).stdout,
  );
}
