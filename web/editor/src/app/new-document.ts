import type { Client } from "@lattice-docs/client";
import { FilePlus } from "lucide";
import sampleContract from "../../sample-contract.json" with { type: "json" };
import { createField, showDialog } from "./dialog.js";
import { createButton, createElement } from "./dom.js";
import { navigateToDocument } from "./editor-link.js";

export function createNewDocumentButton(client: Client): HTMLElement {
  const showNewDocumentDialog = () => {
    const name = createElement("input", { required: true, placeholder: "supply-agreement-2027", autocomplete: "off" });
    const template = createElement("select", {}, new Option("Blank", "blank"), new Option("Sample contract", "sample"));
    const createDocument = async () => {
      const documentId = name.value.trim().replace(/\s+/g, "-");
      await client.createDocument(documentId, template.value === "sample" ? sampleContract : undefined);
      navigateToDocument(documentId);
    };
    showDialog({
      title: "New document",
      content: [createField("Name", name), createField("Template", template)],
      submit: { label: "Create", run: createDocument },
    });
  };
  return createButton("New document", showNewDocumentDialog, FilePlus);
}
