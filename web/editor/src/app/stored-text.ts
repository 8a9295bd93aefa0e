import { getInsertedText, IndexedDbStore, LatticeError } from "@lattice-docs/client";
import type { AccessToken } from "./access-token.js";
import type { NoticeList } from "./notices.js";

/** No later open with this link can succeed, and the gateway has verified the link's user. */
const FINAL_CODES = ["token_revoked", "forbidden", "document_not_found", "document_deleted"];

/** Returns whether `error` has failed an open for good, so that no copy can return the user's stored edits. */
export function isFinalFailure(error: unknown): boolean {
  return error instanceof LatticeError && FINAL_CODES.includes(error.code);
}

/** Displays the text of the user's stored edits, which this link cannot save. */
export async function showStoredText(token: AccessToken, notices: NoticeList): Promise<void> {
  const records = await new IndexedDbStore().claimAbandonedRecords(token.claims.sub!, token.link.documentId);
  for (const { lock } of records) lock.release();
  const texts = records
    .flatMap(({ edits: record }) => [...record.rejections, record])
    .map(({ edits }) => getInsertedText(edits.map((ops) => ({ ops }))))
    .filter((text) => text !== "");
  if (texts.length === 0) return;
  notices.show("stored", {
    // The tab may have closed between the save and its acknowledgement.
    title: "Some of your changes may not have been saved.",
    message: "The service has not confirmed them. They stay in this browser.",
    unsavedText: texts.join("\n"),
    isDismissible: false,
  });
}
