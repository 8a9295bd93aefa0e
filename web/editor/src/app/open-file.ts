import { type Client, Delta, LatticeError, type Omission } from "@lattice-docs/client";
import { FolderOpen } from "lucide";
import { Selection } from "prosemirror-state";
import { getLineAttributes } from "../binding/conversion.js";
import { applyDelta } from "../binding/delta-step.js";
import { sendCancellableWrite } from "./cancellable-write.js";
import type { EditorContext } from "./context.js";
import { createField, showDialog } from "./dialog.js";
import { createButton, createElement } from "./dom.js";
import { navigateToDocument } from "./editor-link.js";
import type { NoticeList } from "./notices.js";

const MAX_ID_LENGTH = 128;

/** Imports `file`, and returns its omissions and what to do once the user has read them. */
type FileOpener = (file: File, signal: AbortSignal) => Promise<{ omissions: Omission[]; proceed: () => void }>;

/** Returns a button that opens a Word file in the displayed document if that is empty, and otherwise in a new one. */
export function createOpenButton(context: EditorContext): HTMLElement {
  const { client, liveDocument, binding, notices } = context;
  const focusText = () => binding.view.focus();
  const showOpenDialog = () => {
    if (isEmpty(context) && liveDocument.frozenSeq === null) {
      const hint = createElement("p", {}, "Its content goes into this empty document.");
      showFileDialog(createFileInput(), [hint], (file, signal) => fillDocument(context, file, signal), focusText);
      return;
    }
    const fileInput = createFileInput();
    const name = createElement("input", { required: true, autocomplete: "off" });
    let suggestedId = "";
    fileInput.addEventListener("change", () => {
      if (name.value === suggestedId) name.value = suggestedId = suggestDocumentId(fileInput.files?.[0]?.name ?? "");
    });
    const openFile: FileOpener = async (file, signal) => {
      const documentId = name.value.trim().replace(/\s+/g, "-");
      const omissions = await importFile(client, notices, documentId, file, signal).catch(explainForbidden);
      return { omissions, proceed: () => navigateToDocument(documentId) };
    };
    showFileDialog(fileInput, [createField("Name of the new document", name)], openFile, focusText);
  };
  return createButton("Open…", showOpenDialog, FolderOpen);
}

/** Returns a button that creates the missing document of the page's link from a Word file. */
export function createImportButton(client: Client, notices: NoticeList, documentId: string): HTMLElement {
  const hint = `It becomes the document ${documentId}.`;
  const openFile: FileOpener = async (file, signal) => ({
    omissions: await importFile(client, notices, documentId, file, signal),
    proceed: () => location.reload(),
  });
  const showImportDialog = () => showFileDialog(createFileInput(), [createElement("p", {}, hint)], openFile);
  return createButton("Open a Word file…", showImportDialog, FolderOpen);
}

export function createFileInput(): HTMLInputElement {
  return createElement("input", { type: "file", accept: ".docx,.dotx,.docm", required: true });
}

function showFileDialog(fileInput: HTMLInputElement, content: Node[], openFile: FileOpener, onClose?: () => void) {
  let result: Awaited<ReturnType<FileOpener>> | undefined;
  showDialog({
    title: "Open a Word file",
    content: [createField("File", fileInput), ...content],
    submit: { label: "Open", run: async (signal) => void (result = await openFile(fileInput.files![0]!, signal)) },
    onClose: () => (result ? showOmissions(result.omissions, result.proceed) : onClose?.()),
  });
}

export function renderOmissions(omissions: readonly Omission[]): HTMLElement {
  const items = omissions.map(({ message, count }) => createElement("li", {}, `${message} (${count})`));
  return createElement("ul", { className: "omissions" }, ...items);
}

function showOmissions(omissions: readonly Omission[], onClose: () => void): void {
  if (omissions.length === 0) {
    onClose();
    return;
  }
  showDialog({
    title: "How the document differs from the file",
    content: [renderOmissions(omissions)],
    onClose,
  });
}

async function importFile(
  client: Client,
  notices: NoticeList,
  documentId: string,
  file: File,
  signal: AbortSignal,
): Promise<Omission[]> {
  const { omissions } = await sendCancellableWrite({
    history: client.getHistory(documentId),
    notices,
    signal,
    outcomeHint: `The document ${documentId} may exist.`,
    sendRequest: () => client.importDocx(documentId, file, { signal }),
  });
  return omissions;
}

function explainForbidden(cause: unknown): never {
  if (!(cause instanceof LatticeError && cause.code === "forbidden")) throw cause;
  throw new Error("Your link cannot create a document of this name. It can open a file in an empty document.", {
    cause,
  });
}

function isEmpty({ binding }: EditorContext): boolean {
  return binding.view.state.doc.content.content.every((line) => line.content.size === 0);
}

/** Inserts the file as one edit of this user, which can be undone. */
async function fillDocument(context: EditorContext, file: File, signal: AbortSignal): ReturnType<FileOpener> {
  const { client, liveDocument, binding } = context;
  const { content, omissions } = await client.convertDocx(liveDocument.id, file, { signal });
  signal.throwIfAborted();
  if (!isEmpty(context))
    throw new Error("Someone has written in this document. Cancel, and open the file in a new one.");
  const { tr } = binding.view.state;
  // The final newline stays, and takes the attributes of the file's, which include its template.
  const lastFormat = Delta.AttributeMap.diff(getLineAttributes(tr.doc.lastChild!), content.ops.at(-1)!.attributes);
  applyDelta(
    tr,
    content
      .slice(0, content.length() - 1)
      .delete(tr.doc.childCount - 1)
      .retain(1, lastFormat),
  );
  binding.view.dispatch(tr.setSelection(Selection.atStart(tr.doc)));
  if (tr.doc.textContent !== "" && isEmpty(context)) throw new Error("The content could not be inserted.");
  return { omissions, proceed: () => binding.view.focus() };
}

/** Turns "Übersicht (v2).docx" into "Ubersicht-v2". */
function suggestDocumentId(fileName: string): string {
  const words = fileName
    .replace(/\.\w+$/, "")
    .normalize("NFKD")
    .replace(/\p{M}/gu, "")
    .match(/[A-Za-z0-9][\w.]*/g);
  return (words ?? []).join("-").slice(0, MAX_ID_LENGTH);
}
