import { getInsertedText, IndexedDbStore, LatticeError } from "@lattice-docs/client";
import type { AccessToken } from "./access-token.js";
import type { NoticeList } from "./notices.js";

/** No later open with this link can succeed, and the gateway has verified the link's user. */
const FINAL_CODES = ["token_revoked", "forbidden", "document_not_found", "document_deleted"];

/** Displays the text of the user's stored edits after `error` has failed an open, because no copy can return it. */
export async function showStoredText(error: unknown, token: AccessToken, notices: NoticeList): Promise<void> {
  if (!(error instanceof LatticeError && FINAL_CODES.includes(error.code))) return;
  const records = await new IndexedDbStore().claimAbandonedRecords(token.claims.sub!, token.link.documentId);
  for (const { lock } of records) lock.release();
  const texts = records
    .flatMap(({ edits: record }) => [...record.rejections, record])
    .map(({ edits }) => getInsertedText(edits.map((ops) => ({ ops }))))
    .filter((text) => text !== "");
  if (texts.length === 0) return;
  notices.show("rejected", {
    title: "Some of your changes were not saved.",
    message: "They stay in this browser.",
    unsavedText: texts.join("\n"),
    isDismissible: false,
  });
}
