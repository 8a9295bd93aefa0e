import { LatticeClient, LatticeError } from "@lattice-docs/client";
import { createButton, createElement, getErrorMessage } from "./dom.js";
import { parseEditorLink } from "./editor-link.js";
import { mountEditorPage } from "./editor-page.js";
import { createNewDocumentButton } from "./new-document.js";

function showMessage(title: string, ...details: (Node | string)[]): void {
  const message = createElement("div", { role: "alert" }, createElement("h1", {}, title), ...details);
  document.body.replaceChildren(createElement("main", { className: "message-page" }, message));
}

async function openLinkedDocument(): Promise<void> {
  let client: LatticeClient | undefined;
  try {
    const { documentId, token, gatewayUrls } = parseEditorLink(location);
    document.title = `${documentId} – Lattice`;
    showMessage(`Opening ${documentId}…`);
    client = new LatticeClient({ urls: gatewayUrls, token });
    mountEditorPage(client, await client.openDocument(documentId));
  } catch (error) {
    const isMissing = error instanceof LatticeError && error.code === "document_not_found";
    showMessage(
      "The document could not be opened",
      createElement("p", {}, getErrorMessage(error)),
      client && isMissing ? createNewDocumentButton(client) : createButton("Try again", () => location.reload()),
    );
  }
}

window.addEventListener("hashchange", () => location.reload());
void openLinkedDocument();
