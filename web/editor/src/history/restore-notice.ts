import type { EditorContext } from "../app/context.js";
import { readNameLookup } from "./author-names.js";

/** Captures the restored version. See docs/lawyers/history.md. */
const RESTORE_CLIENT_ID = /^restore:(\d+):\d+$/;

/** Announces each restore, which would otherwise look like lost work. */
export function reportRestores({ client, liveDocument, notices }: EditorContext): void {
  const findName = async (user: string) => {
    if (user === liveDocument.user) return "You";
    const participant = liveDocument.getParticipants().find((other) => other.user === user && other.name !== "");
    return participant?.name ?? (await readNameLookup(client.getHistory(liveDocument.id)))(user);
  };
  let latestSeq = 0;
  liveDocument.on("change", ({ clientId, user, seq, delta }) => {
    const restoredSeq = RESTORE_CLIENT_ID.exec(clientId)?.[1];
    if (restoredSeq === undefined) return;
    latestSeq = seq;
    void findName(user).then((name) => {
      if (seq !== latestSeq) return;
      notices.show("restore", {
        title: `${name} restored version ${restoredSeq}.`,
        message:
          delta.ops.length === 0
            ? "Nothing changed, since the document was equal to that version."
            : "The changes since that version were reverted, and remain in the history.",
      });
    });
  });
}
