import type { EditorContext } from "../app/context.js";
import { getParticipantName } from "../presence/participant-color.js";

/** Captures the restored version. See docs/history.md. */
const RESTORE_CLIENT_ID = /^restore:(\d+):\d+$/;

/** Announces each restore, which would otherwise look like lost work. */
export function reportRestores({ liveDocument, notices }: EditorContext): void {
  liveDocument.on("change", ({ clientId, user }) => {
    const restoredSeq = RESTORE_CLIENT_ID.exec(clientId)?.[1];
    if (restoredSeq === undefined) return;
    const participant = liveDocument.getParticipants().find((other) => other.user === user && other.name !== "");
    const name = user === liveDocument.user ? "You" : getParticipantName(participant ?? { user, name: "" });
    notices.show("restore", {
      title: `${name} restored version ${restoredSeq}.`,
      message: "The changes since that version were reverted, and remain in the history.",
    });
  });
}
