import { type DocumentHistory, type LatticeDocument, LatticeError } from "@lattice-docs/client";
import { createField, showDialog } from "../app/dialog.js";
import { createElement } from "../app/dom.js";
import { readVersionName } from "./read-versions.js";

const MAX_NAME_LENGTH = 200;

/** Reads the name first, because anybody may have changed it since the version was listed. */
export async function showNameDialog(
  history: DocumentHistory,
  liveDocument: LatticeDocument,
  seq: number,
  onSaved: (name: string | undefined) => void,
): Promise<void> {
  const storedName = await readVersionName(history, seq);
  const input = createElement("input", { value: storedName, maxLength: MAX_NAME_LENGTH, autocomplete: "off" });
  const run = async () => {
    const name = input.value.trim();
    if (name !== storedName) await history.nameVersion(seq, name || null);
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
  liveDocument: LatticeDocument,
  seq: number,
  onSaved: () => void,
): void {
  // Submitting again after an unknown outcome must repeat the same request, or the version could be restored twice.
  let baseSeq: number | undefined;
  const run = async () => {
    await liveDocument.waitUntilSaved();
    baseSeq ??= Math.max(seq, liveDocument.seq);
    try {
      await history.restoreVersion(seq, baseSeq);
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
  });
}

export function isSeqMismatch(error: unknown): boolean {
  return error instanceof LatticeError && error.code === "seq_mismatch";
}
