import { getInsertedText, type LatticeError } from "@lattice-docs/client";
import type { EditorContext } from "./context.js";
import type { NoticeList } from "./notices.js";

export function reportRefusedEdit(notices: NoticeList, error: LatticeError): void {
  notices.show("refused", { title: "That change was not made.", message: error.message });
}

export function reportOverlap(notices: NoticeList): void {
  notices.show("overlap", {
    title: "Someone else edited the passage that you were replacing.",
    message: "Both versions were kept, so check its wording.",
  });
}

/** Tells the user of every edit that is not or may not be saved, now and later, and displays its text. */
export function reportUnsavedEdits({ liveDocument, notices }: EditorContext): void {
  const showRejections = () => {
    const rejections = liveDocument.getRejections();
    if (rejections.length === 0) return;
    notices.show("rejected", {
      title: "Some of your changes were not saved.",
      message: [...new Set(rejections.map(({ message }) => message))].join(" "),
      unsavedText: rejections.map(({ text }) => text).join("\n"),
      onDismiss: () => liveDocument.dismissRejections(),
    });
  };
  const showError = () => {
    if (liveDocument.error === null) return;
    notices.show("error", {
      title: "Editing has stopped.",
      message: liveDocument.error.message,
      unsavedText: getInsertedText(liveDocument.getPendingEdits()),
    });
  };
  liveDocument.on("rejected", showRejections);
  liveDocument.on("error", showError);
  liveDocument.on("storageError", ({ message }) =>
    notices.show("storage", { title: "Keep this window open until your changes are saved.", message }),
  );
  showRejections();
  showError();
}
