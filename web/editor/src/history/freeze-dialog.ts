import { type DocumentHistory, LatticeError } from "@lattice-docs/client";
import { sendCancellableWrite } from "../app/cancellable-write.js";
import type { EditorContext } from "../app/context.js";
import { showDialog } from "../app/dialog.js";
import { createElement } from "../app/dom.js";
import { readNamedRedline } from "./author-names.js";
import { ConflictReview } from "./conflict-review.js";
import { renderPassages } from "./redline-view.js";
import { isSeqMismatch } from "./version-dialogs.js";

/** Freezes `seq`. If the document has changed since, the dialog displays those changes and then offers the version that has them. */
export function showFreezeDialog(history: DocumentHistory, context: EditorContext, seq: number): void {
  const { client, liveDocument, notices, binding } = context;
  const conflictReview = new ConflictReview(client, liveDocument);
  let reviewedSeq = seq;
  const summary = createElement("p");
  const changes = createElement("div", { className: "freeze-changes", tabIndex: 0, ariaLabel: "Later changes" });
  const includesLatest = createElement("input", { type: "checkbox" });
  const review = createElement(
    "div",
    { hidden: true },
    changes,
    createElement(
      "label",
      {},
      includesLatest,
      " Freeze even if people are still typing, with changes that I have not seen",
    ),
  );
  const includesSuggestions = createElement("input", { type: "checkbox" });
  const suggestionChoice = createElement(
    "label",
    { hidden: true },
    includesSuggestions,
    " Freeze with the open suggestions as they are",
  );
  const updateSummary = () => {
    const version = includesLatest.checked ? "the latest version" : `version ${reviewedSeq}`;
    summary.textContent = `This freezes ${version}. Nobody can edit the document afterwards, and this cannot be undone.`;
  };
  const showLaterChanges = async () => {
    const { to, passages } = await readNamedRedline(history, seq);
    const redline = renderPassages(passages);
    redline.replaceChildren(...[...redline.children].filter((row) => row.querySelector("ins, del, mark")));
    changes.replaceChildren(redline.hasChildNodes() ? redline : "The edits cancel each other out.");
    review.hidden = false;
    reviewedSeq = to;
    updateSummary();
  };
  const run = async (signal: AbortSignal) => {
    const version = includesLatest.checked ? "latest" : reviewedSeq;
    // Otherwise the frozen version could lack text that is on this user's screen.
    await liveDocument.waitUntilSaved();
    const ignoreConflicts = await conflictReview.requireAcceptance();
    try {
      await sendCancellableWrite({
        history,
        notices,
        signal,
        outcomeHint: "If it does, the status changes to “Frozen for signing”.",
        sendRequest: () =>
          history.freezeDocument(version, { signal, ignoreConflicts, ignoreSuggestions: includesSuggestions.checked }),
      });
    } catch (cause) {
      // The freeze waits for the owner's checks, which may find a conflict that the list lacked.
      if (cause instanceof LatticeError && cause.code === "open_conflicts") await conflictReview.requireAcceptance();
      if (cause instanceof LatticeError && cause.code === "open_suggestions") {
        suggestionChoice.hidden = false;
        throw new Error("Not frozen: the document has open suggestions. Accept or reject them first.", { cause });
      }
      if (!isSeqMismatch(cause)) throw cause;
      await showLaterChanges();
      throw new Error(`Not frozen: the document changed after version ${seq}. Review the changes, then freeze again.`, {
        cause,
      });
    }
  };
  includesLatest.addEventListener("change", updateSummary);
  updateSummary();
  showDialog({
    title: "Freeze for signing",
    content: [summary, review, conflictReview.element, suggestionChoice],
    submit: { label: "Freeze", run },
    onClose: () => binding.view.focus(),
  });
}
