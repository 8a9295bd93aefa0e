import { getInsertedText, type LatticeError } from "@lattice-docs/client";
import type { EditorContext } from "./context.js";
import { createButton } from "./dom.js";
import { canReloadHelp, describeEditFailure, describeStop } from "./error-messages.js";
import type { NoticeList } from "./notices.js";
import { reportReadOnlyState } from "./read-only-notice.js";

export function reportRefusedEdit(notices: NoticeList, error: LatticeError): void {
  notices.show("refused", { title: "That change was not made.", message: describeEditFailure(error) });
}

/** Tells the user of every edit that is not or may not be saved, now and later, and displays its text. */
export function reportUnsavedEdits(context: EditorContext): void {
  const { liveDocument, notices } = context;
  const showRejections = () => {
    const rejections = liveDocument.getRejections();
    if (rejections.length === 0) return;
    notices.show("rejected", {
      title: "Some of your changes were not saved.",
      message: [...new Set(rejections.map(describeEditFailure))].join(" "),
      unsavedText: rejections.map(({ text }) => text).join("\n"),
      onDismiss: () => liveDocument.dismissRejections(),
    });
  };
  const showError = () => {
    if (liveDocument.error === null) return;
    notices.show("error", {
      title: "Editing has stopped.",
      message: describeStop(liveDocument.error),
      action: canReloadHelp(liveDocument.error) ? createButton("Reload", () => location.reload()) : undefined,
      isDismissible: false,
      unsavedText: getInsertedText(liveDocument.getPendingEdits()),
    });
  };
  const showStorageError = () => {
    if (liveDocument.storageError === null) return;
    console.error(liveDocument.storageError);
    notices.show("storage", {
      title: "Keep this window open until your changes are saved.",
      message:
        "The browser's storage is not available, so changes that are not yet saved would be lost with the window.",
    });
  };
  let reportedRecoveryCount = 0;
  const showRecoveredText = () => {
    const texts = liveDocument.getRecoveredTexts();
    if (texts.length === reportedRecoveryCount) return;
    reportedRecoveryCount = texts.length;
    const excerpt = texts
      .join(" ")
      .trim()
      .replace(/^(.{300}).+/su, "$1…");
    notices.show("recovered", {
      title: "Your unsaved changes from a closed window have now been saved.",
      message: excerpt === "" ? "" : `They added: “${excerpt}”`,
    });
  };
  liveDocument.on("rejected", showRejections);
  liveDocument.on("error", showError);
  liveDocument.on("storageError", showStorageError);
  liveDocument.on("storageRestored", () => notices.hide("storage"));
  liveDocument.on("recovery", showRecoveredText);
  showRejections();
  showError();
  showStorageError();
  showRecoveredText();
  reportReadOnlyState(context);
}
