// The messages are described under "Renewing the token" in docs/integrators/embedding.md.
import type { EditorLink } from "./editor-link.js";

const REQUEST_TYPE = "lattice-token-request";
const TOKEN_TYPE = "lattice-token";

type TokenListener = (token: string) => void;

function readMessage({ data }: MessageEvent): { type?: unknown; token?: unknown } {
  return { ...(data as object) };
}

function deliverToken(event: MessageEvent, onToken: TokenListener): void {
  const { type, token } = readMessage(event);
  if (type === TOKEN_TYPE && typeof token === "string") onToken(token);
}

/** Listens to the page that opened or frames this one. Returns a function that asks it for a token, or null without a host. */
export function connectHostPage({ hostOrigin, documentId }: EditorLink, onToken: TokenListener): (() => void) | null {
  const host = window.parent === window ? (window.opener as Window | null) : window.parent;
  if (hostOrigin === null || host === null) return null;
  window.addEventListener("message", (event) => {
    if (event.source === host && event.origin === hostOrigin) deliverToken(event, onToken);
  });
  return () => host.postMessage({ type: REQUEST_TYPE, documentId }, hostOrigin);
}

/**
 * Shares tokens with the user's other tabs of the document, since a new link usually opens in a new tab while the old
 * one holds unsaved edits. Returns a function that asks them for a token.
 */
export function connectOtherTabs(
  user: string,
  documentId: string,
  getToken: () => string,
  onToken: TokenListener,
): () => void {
  const channel = new BroadcastChannel(JSON.stringify([TOKEN_TYPE, user, documentId]));
  const sendToken = () => channel.postMessage({ type: TOKEN_TYPE, token: getToken() });
  channel.onmessage = (event) => {
    if (readMessage(event).type === REQUEST_TYPE) sendToken();
    else deliverToken(event, onToken);
  };
  // A hidden tab's timers may run only once a minute, so it is not left to ask.
  sendToken();
  return () => channel.postMessage({ type: REQUEST_TYPE });
}
