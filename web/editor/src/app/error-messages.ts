import { LatticeError } from "@lattice-docs/client";

const NEW_LINK_ADVICE = "Ask the person who sent it for a new link.";
const BUSY_MESSAGE = "The server is busy. Try again in a moment.";
const MISMATCH_MESSAGE = "This window no longer matches the stored document. Reload the page.";

/** What happened and what to do, for the codes whose own messages are written for programmers. */
const MESSAGES_BY_CODE = new Map([
  ["invalid_link", "The link is incomplete or damaged. Copy the whole link again, or ask for a new one."],
  [
    "missing_token",
    "The link is incomplete. Open the whole link that you were sent: an address that was copied from the editor or bookmarked gives no access.",
  ],
  ["invalid_token", `The link is damaged, or is not for this server. Copy the whole link again, or ask for a new one.`],
  ["token_expired", `Your link has expired. ${NEW_LINK_ADVICE}`],
  ["token_revoked", "Your access has been withdrawn. Ask the document's owner to restore it."],
  ["forbidden", "Your link does not give you this access. Ask the document's owner for it."],
  ["history_forbidden", "Your link does not give access to past versions. Ask the document's owner for it."],
  ["document_not_found", "There is no document with this name. Check the link with the person who sent it."],
  ["document_deleted", "The document has been permanently deleted."],
  ["document_held", "The document is under a legal hold, so its comments cannot be changed or deleted."],
  ["document_frozen", "The document is frozen for signing, and can no longer be changed."],
  ["generation_mismatch", "The document was restored from a backup after this window read it. Reload the page."],
  ["unavailable", "The server cannot be reached. Check your connection and try again."],
  ["http_error", "Something other than Lattice answered. Sign in to this network if it needs that, and try again."],
  ["overloaded", BUSY_MESSAGE],
  ["rate_limited", BUSY_MESSAGE],
  ["internal_error", "The server failed. Try again, and tell your administrator if it keeps failing."],
  ["unsupported_schema", "The document needs a newer version of the editor. Reload the page."],
  ["diverged", MISMATCH_MESSAGE],
  ["protocol_error", MISMATCH_MESSAGE],
]);

/** For edits only, since other requests use the same codes. */
const EDIT_MESSAGES_BY_CODE = new Map([
  ["edit_too_large", "It has too much text or formatting for one change. Make it in smaller parts."],
  ["document_too_large", "The document would exceed the limit on its length or formatting. Split it into several."],
  ["generation_mismatch", "The document was restored from a backup before they arrived."],
]);

/** After these, an open window may have text that the server has lost. */
const DATA_LOSS_MESSAGES_BY_CODE = new Map([
  ["document_not_found", "The server no longer has this document, as after a restore from an earlier backup."],
  ["generation_mismatch", "The document was restored from a backup, and may lack changes that were saved."],
  ["future_seq", "The server lacks changes that were saved."],
]);

/** After these, the same link fails in the same way however often the page is loaded. */
const PERMANENT_CODES = [
  "invalid_link",
  "missing_token",
  "invalid_token",
  "token_expired",
  "token_revoked",
  "forbidden",
  "document_not_found",
  "document_deleted",
];

export function describeError(error: unknown): string {
  if (error instanceof LatticeError) return MESSAGES_BY_CODE.get(error.code) ?? error.message;
  return error instanceof Error ? error.message : String(error);
}

/** Describes why an edit was refused or rejected. */
export function describeEditFailure({ code, message }: { code: string; message: string }): string {
  return EDIT_MESSAGES_BY_CODE.get(code) ?? MESSAGES_BY_CODE.get(code) ?? message;
}

/** Describes why an open document has stopped. */
export function describeStop(error: LatticeError): string {
  const cause = DATA_LOSS_MESSAGES_BY_CODE.get(error.code);
  return cause === undefined
    ? describeError(error)
    : `${cause} This window may hold the only copy, so copy its text before you close or reload it.`;
}

export function canReloadHelp(error: unknown): boolean {
  return !(error instanceof LatticeError && PERMANENT_CODES.includes(error.code));
}
