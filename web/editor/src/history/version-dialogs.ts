import { type DocumentHistory, LatticeError, type Version } from "@lattice-docs/client";
import { sendCancellableWrite } from "../app/cancellable-write.js";
import type { EditorContext } from "../app/context.js";
import { createField, showDialog } from "../app/dialog.js";
import { createElement } from "../app/dom.js";
import { readVersionName } from "./read-versions.js";

const MAX_NAME_LENGTH = 200;

export function showNameDialog(
  history: DocumentHistory,
  { liveDocument, notices }: EditorContext,
  { seq, name: listedName = "" }: Version,
  onSaved: (name: string | undefined) => void,
): void {
  const input = createElement("input", { defaultValue: listedName, maxLength: MAX_NAME_LENGTH, autocomplete: "off" });
  // Anybody may have changed the name since it was listed. The dialog does not wait for it, since one that opened late
  // would take the focus from whatever the user does by then. A default value does not replace typed text.
  readVersionName(history, seq).then(
    (storedName) => (input.defaultValue = storedName),
    () => undefined,
  );
  const run = async (signal: AbortSignal) => {
    const name = input.value.trim();
    if (name !== input.defaultValue) {
      await sendCancellableWrite({
        history,
        notices,
        signal,
        outcomeHint: "If it does, the list of versions shows the new name.",
        sendRequest: () => history.nameVersion(seq, name || null, { signal }),
      });
    }
    onSaved(name || undefined);
  };
  const warning = createElement(
    "p",
    { hidden: liveDocument.seq <= seq },
    "This is not the current version: there are later changes.",
  );
  showDialog({
    title: `Name version ${seq}`,
    content: [warning, createField("Name", input)],
    submit: { label: "Save", run },
  });
}

export function showRestoreDialog(
  history: DocumentHistory,
  { liveDocument, notices, binding }: EditorContext,
  seq: number,
  onSaved: () => void,
): void {
  // Submitting again after an unknown outcome must repeat the same request, or the version could be restored twice.
  let baseSeq: number | undefined;
  const run = async (signal: AbortSignal) => {
    await liveDocument.waitUntilSaved();
    const requestedBaseSeq = (baseSeq ??= Math.max(seq, liveDocument.seq));
    try {
      await sendCancellableWrite({
        history,
        notices,
        signal,
        outcomeHint: "If it does, a notice announces the restore.",
        sendRequest: () => history.restoreVersion(seq, requestedBaseSeq, { signal }),
      });
    } catch (cause) {
      if (!isSeqMismatch(cause)) throw cause;
      baseSeq = undefined;
      throw new Error("Not restored: somebody else has just restored a version. Restore again to replace it.", {
        cause,
      });
    }
    onSaved();
  };
  showDialog({
    title: `Restore version ${seq}`,
    content: [createElement("p", {}, "A new edit reverts all later changes. They stay in the history.")],
    submit: { label: "Restore", run },
    onClose: () => binding.view.focus(),
  });
}

export function isSeqMismatch(error: unknown): boolean {
  return error instanceof LatticeError && error.code === "seq_mismatch";
}
