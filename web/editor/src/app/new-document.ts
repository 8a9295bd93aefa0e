import type { Client } from "@lattice-docs/client";
import { FilePlus } from "lucide";
import sampleContract from "../../sample-contract.json" with { type: "json" };
import { sendCancellableWrite } from "./cancellable-write.js";
import { createField, showDialog } from "./dialog.js";
import { createButton, createElement } from "./dom.js";
import { navigateToDocument } from "./editor-link.js";
import type { NoticeList } from "./notices.js";

export function createNewDocumentButton(client: Client, notices: NoticeList, onDialogClose?: () => void): HTMLElement {
  const showNewDocumentDialog = () => {
    const name = createElement("input", { required: true, placeholder: "supply-agreement-2027", autocomplete: "off" });
    const template = createElement("select", {}, new Option("Blank", "blank"), new Option("Sample contract", "sample"));
    const createDocument = async (signal: AbortSignal) => {
      const documentId = name.value.trim().replace(/\s+/g, "-");
      const content = template.value === "sample" ? sampleContract : undefined;
      await sendCancellableWrite({
        history: client.getHistory(documentId),
        notices,
        signal,
        outcomeHint: `The document ${documentId} may exist.`,
        sendRequest: () => client.createDocument(documentId, content, { signal }),
      });
      navigateToDocument(documentId);
    };
    showDialog({
      title: "New document",
      content: [createField("Name", name), createField("Template", template)],
      submit: { label: "Create", run: createDocument },
      onClose: onDialogClose,
    });
  };
  return createButton("New document", showNewDocumentDialog, FilePlus);
}
