import { isReadOnlyRole, type DocumentHistory, type ExportFormat } from "@lattice-docs/client";
import type { EditorContext } from "../app/context.js";
import { createElement } from "../app/dom.js";
import { describeError } from "../app/error-messages.js";
import { selectExportedComments } from "../comments/export-dialog.js";

const FILE_EXTENSIONS = { text: "txt", html: "html", json: "json", docx: "docx" };
const EXPORT_NOTICE_DELAY_MILLIS = 2000;

/** Downloads the version `seq`, or if that is null the current one, once this window's edits are saved. */
export async function downloadExport(
  context: EditorContext,
  format: ExportFormat | "docx",
  seq: number | null,
): Promise<void> {
  const comments = format === "docx" && seq === null ? await selectExportedComments(context) : "shared";
  if (comments === null) return;
  const { liveDocument } = context;
  return downloadFile(context, `${seq === null ? "" : `-v${seq}`}.${FILE_EXTENSIONS[format]}`, async (history) => {
    if (seq === null && liveDocument.frozenSeq === null && !isReadOnlyRole(liveDocument.role))
      await liveDocument.waitUntilSaved();
    const selector = seq === null ? undefined : { seq };
    return format === "docx" ? history.exportDocx(selector, { comments }) : history.exportDocument(format, selector);
  });
}

/** Downloads the changes between two versions as a Word file. */
export function downloadRedline(context: EditorContext, from: number, to: number): Promise<void> {
  return downloadFile(context, `-v${from}-v${to}.docx`, (history) => history.exportRedline(from, to));
}

async function downloadFile(
  { client, liveDocument, notices }: EditorContext,
  nameSuffix: string,
  readFile: (history: DocumentHistory) => Promise<BlobPart>,
): Promise<void> {
  const history = client.getHistory(liveDocument.id, liveDocument.generation);
  const reportDelay = () =>
    notices.show("export", {
      title: "The export is waiting.",
      message: "It needs a connection, and your changes to be saved.",
    });
  const noticeTimer = setTimeout(reportDelay, EXPORT_NOTICE_DELAY_MILLIS);
  try {
    const content = await readFile(history);
    notices.hide("export");
    // This type keeps a browser from ever rendering the file in the editor's origin.
    const href = URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
    createElement("a", { href, download: liveDocument.id + nameSuffix }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    notices.show("export", { title: "The export failed.", message: describeError(error) });
  } finally {
    clearTimeout(noticeTimer);
  }
}
