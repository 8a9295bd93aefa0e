import { isEditorRole, isReadOnlyRole, LatticeClient, type LatticeDocument, LatticeError } from "@lattice-docs/client";
import { getEditingTimeMillis } from "../binding/editing-clock.js";
import { AccessToken } from "./access-token.js";
import { createButton, createElement } from "./dom.js";
import { parseEditorLink, storeToken, takeLinkHash } from "./editor-link.js";
import { hasStoredEdits, registerServiceWorker, selectGateways, tryMovingToOrigin } from "./editor-origin.js";
import { mountEditorPage } from "./editor-page.js";
import { canReloadHelp, describeError } from "./error-messages.js";
import { createNewDocumentButton } from "./new-document.js";
import { NoticeList } from "./notices.js";
import { createImportButton } from "./open-file.js";
import { isFinalFailure, showStoredText } from "./stored-text.js";
import { TokenRenewal } from "./token-renewal.js";
import { connectHostPage } from "./token-sources.js";

/** Between two attempts to open a document. Within an attempt, the SDK reconnects by itself. */
const OPEN_RETRY_DELAY_MILLIS = 1000;

let tokenRenewal: TokenRenewal | undefined;

function showMessage(title: string, ...details: (Node | string)[]): void {
  const message = createElement("div", { role: "alert" }, createElement("h1", {}, title), ...details);
  document.body.replaceChildren(createElement("main", { className: "message-page" }, message));
}

function showOpenFailure(cause: unknown, ...actions: Node[]): void {
  console.error(cause);
  // Every argument comes from the link.
  const error = hasCode(cause, "invalid_argument") ? new LatticeError("invalid_link", "", { cause }) : cause;
  if (canReloadHelp(error)) actions.push(createButton("Try again", () => location.reload()));
  showMessage("The document could not be opened", createElement("p", {}, describeError(error)), ...actions);
}

function hasCode(error: unknown, code: string): boolean {
  return error instanceof LatticeError && error.code === code;
}

/** Rejects at once if the token has expired, where the SDK would keep asking for another until its timeout. */
function openDocument(client: LatticeClient, token: AccessToken): Promise<LatticeDocument> {
  const opening = client.openDocument(token.link.documentId, { getEditingTimeMillis });
  const verification = token.verifyToken(token.value).catch((error: unknown) => {
    if (hasCode(error, "token_expired")) throw error;
  });
  return Promise.race([opening, verification.then(() => opening)]);
}

/** Repeats the open while the server cannot be reached, and meanwhile says whether this browser has unsaved edits. */
async function openWhenReachable(client: LatticeClient, token: AccessToken): Promise<LatticeDocument> {
  const { documentId } = token.link;
  const storedEditsNote = createElement("p");
  showMessage(`Opening ${documentId}…`, storedEditsNote);
  void hasStoredEdits(documentId).then((hasEdits) => {
    if (hasEdits)
      storedEditsNote.append("Your unsaved changes are kept in this browser, and are saved once the document opens.");
  });
  for (;;) {
    try {
      return await openDocument(client, token);
    } catch (error) {
      if (!hasCode(error, "unavailable")) throw error;
      showOpenFailure(error, createElement("p", {}, "This page keeps trying."), storedEditsNote);
      await new Promise((resolve) => setTimeout(resolve, OPEN_RETRY_DELAY_MILLIS));
    }
  }
}

async function openLinkedDocument(): Promise<void> {
  const link = parseEditorLink(takeLinkHash());
  document.title = `${link.documentId} – Lattice`;
  showMessage(`Opening ${link.documentId}…`);
  const { homeOrigin, urls } = await selectGateways(link.gatewayUrls);
  if (await tryMovingToOrigin(homeOrigin, link)) return;
  registerServiceWorker();
  const token = new AccessToken(link, urls);
  const client = new LatticeClient({ urls, token: () => Promise.resolve(token.value) });
  try {
    const context = mountEditorPage(client, await openWhenReachable(client, token));
    tokenRenewal = new TokenRenewal(context, token);
    if (isReadOnlyRole(context.liveDocument.role)) showStoredText(token, context.notices).catch(console.error);
  } catch (error) {
    const { role, doc, docPrefix } = token.claims;
    const mayCreate = hasCode(error, "document_not_found") && isEditorRole(role);
    const notices = new NoticeList();
    const details: HTMLElement[] = [];
    if (mayCreate && (doc === "*" || docPrefix !== undefined)) details.push(createNewDocumentButton(client, notices));
    if (mayCreate) details.push(createImportButton(client, notices, link.documentId));
    details.push(notices.element);
    if (hasCode(error, "token_expired") && (await hasStoredEdits(link.documentId))) {
      details.push(
        createElement("p", {}, "Your unsaved changes stay in this browser until you open the new link here."),
      );
    }
    showOpenFailure(error, ...details);
    if (isFinalFailure(error)) showStoredText(token, notices).catch(console.error);
    const followToken = (value: string) => {
      if (!token.isRenewal(value)) return;
      storeToken(value);
      location.reload();
    };
    if (hasCode(error, "token_expired")) {
      client.close();
      connectHostPage(link, followToken)?.();
    }
  }
}

window.addEventListener("hashchange", () => {
  if (!tokenRenewal?.tryFollowingLink(takeLinkHash())) location.reload();
});
openLinkedDocument().catch(showOpenFailure);
