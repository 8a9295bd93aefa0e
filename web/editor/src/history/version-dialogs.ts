import type { DocumentHistory, LatticeDocument, Version } from "@lattice-docs/client";
import { createField, showDialog } from "../app/dialog.js";
import { createElement } from "../app/dom.js";

const MAX_NAME_LENGTH = 200;

export function showNameDialog(history: DocumentHistory, version: Version, onSaved: () => void): void {
  const name = createElement("input", { value: version.name ?? "", maxLength: MAX_NAME_LENGTH, autocomplete: "off" });
  const run = async () => {
    await history.nameVersion(version.seq, name.value.trim() || null);
    onSaved();
  };
  showDialog({
    title: `Name version ${version.seq}`,
    content: [createField("Name", name)],
    submit: { label: "Save", run },
  });
}

export function showRestoreDialog(
  history: DocumentHistory,
  liveDocument: LatticeDocument,
  seq: number,
  onSaved: () => void,
): void {
  // Submitting again after an error must repeat the same request, or the version could be restored twice.
  let baseSeq: number | undefined;
  const run = async () => {
    await liveDocument.waitUntilSaved();
    baseSeq ??= Math.max(seq, liveDocument.seq);
    await history.restoreVersion(seq, baseSeq);
    onSaved();
  };
  showDialog({
    title: `Restore version ${seq}`,
    content: [createElement("p", {}, "A new edit reverts all later changes. They stay in the history.")],
    submit: { label: "Restore", run },
  });
}

export function showFreezeDialog(history: DocumentHistory, reviewedSeq: number): void {
  const run = async () => {
    await history.freezeDocument(reviewedSeq);
  };
  const warning = "Nobody can edit the document afterwards, and this cannot be undone.";
  showDialog({
    title: `Freeze version ${reviewedSeq} for signing`,
    content: [createElement("p", {}, warning), createElement("p", {}, "It fails if there is a later version.")],
    submit: { label: "Freeze", run },
  });
}
