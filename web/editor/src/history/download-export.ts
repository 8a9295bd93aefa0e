import type { ExportFormat } from "@lattice-docs/client";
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
  const { client, liveDocument, notices } = context;
  const history = client.getHistory(liveDocument.id, liveDocument.generation);
  const reportDelay = () =>
    notices.show("export", {
      title: "The export is waiting.",
      message: "It needs a connection, and your changes to be saved.",
    });
  const noticeTimer = setTimeout(reportDelay, EXPORT_NOTICE_DELAY_MILLIS);
  try {
    if (seq === null && liveDocument.frozenSeq === null) await liveDocument.waitUntilSaved();
    const selector = seq === null ? undefined : { seq };
    const content = await (format === "docx"
      ? history.exportDocx(selector, { comments })
      : history.exportDocument(format, selector));
    notices.hide("export");
    // This type keeps a browser from ever rendering the file in the editor's origin.
    const href = URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
    const download = `${liveDocument.id}${seq === null ? "" : `-v${seq}`}.${FILE_EXTENSIONS[format]}`;
    createElement("a", { href, download }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    notices.show("export", { title: "The export failed.", message: describeError(error) });
  } finally {
    clearTimeout(noticeTimer);
  }
}
