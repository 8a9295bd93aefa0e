import type { DocumentHistory, ReturnedDraft, Version } from "@lattice-docs/client";
import { sendCancellableWrite } from "../app/cancellable-write.js";
import type { EditorContext } from "../app/context.js";
import { createField, showDialog } from "../app/dialog.js";
import { createElement } from "../app/dom.js";
import { createFileInput, renderOmissions } from "../app/open-file.js";
import { getVersionTitle } from "../history/version-label.js";

/** Asks for the Word file that has come back for `version`. `onImported` runs once the user has read the result. */
export function showReturnedDraftDialog(
  history: DocumentHistory,
  { notices, liveDocument }: EditorContext,
  version: Version,
  onImported: () => void,
): void {
  const fileInput = createFileInput();
  const { side } = liveDocument.comments;
  const shareBox = createElement("input", { type: "checkbox" });
  const shareLabel = createElement("label", {}, shareBox, ` Show its comments to everyone, not only to ${side}`);
  let result: ReturnedDraft | undefined;
  const hint = `It is compared with “${getVersionTitle(version)}”, which must be the version that was sent. Each difference becomes a suggestion, whether or not it was tracked.`;
  const run = async (signal: AbortSignal) => {
    const comments = shareBox.checked ? "shared" : "private";
    result = await sendCancellableWrite({
      history,
      notices,
      signal,
      outcomeHint: "If it does, its suggestions appear in the document.",
      sendRequest: () => history.importReturnedDraft(version.seq, fileInput.files![0]!, { signal, comments }),
    });
  };
  showDialog({
    title: "Import a returned Word file",
    content: [
      createField("File", fileInput),
      createElement("p", {}, hint),
      ...(side === null ? [] : [createElement("p", {}, shareLabel)]),
    ],
    submit: { label: "Import", run },
    onClose: () => result && showResult(result, onImported),
  });
}

function showResult({ trackedCount, untrackedCount, omissions }: ReturnedDraft, onClose: () => void): void {
  const summary =
    trackedCount + untrackedCount === 0
      ? "The file has the text of the version that was sent."
      : `Tracked changes: ${trackedCount}. Changes that were not tracked: ${untrackedCount}.`;
  showDialog({
    title: "Returned Word file",
    content: [createElement("p", {}, summary), renderOmissions(omissions)],
    onClose,
  });
}
