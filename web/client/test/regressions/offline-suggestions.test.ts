import { Delta, type LatticeDocument } from "../../src/node.js";
import { findIndex, waitUntilSeen } from "./support/live-copies.js";
import { testOpenBug } from "./support/scenario.js";

/** Replaces the first `deletedLength` characters of `text` by `insertedText`. */
type Replacement = readonly [text: string, deletedLength: number, insertedText: string];

function createReplacement(copy: LatticeDocument, [text, deletedLength, insertedText]: Replacement): Delta {
  return new Delta().retain(findIndex(copy, text)).insert(insertedText).delete(deletedLength);
}

// In the control, the offline user edits directly.
testOpenBug(
  "check-sdk-3: an accepted offline suggestion and a direct edit merge to no unmarked number",
  async ({ api, createCaller, isControl }) => {
    const collisions: [documentId: string, offline: Replacement, online: Replacement][] = [
      ["15500-and-5000", ["000 ", 1, "5"], ["15000", 1, ""]],
      ["1500-and-5000", ["0 euros", 1, ""], ["15000", 1, ""]],
      ["24-weeks-and-12-months", ["months", 6, "weeks"], ["24", 2, "12"]],
    ];
    const results = collisions.map(async ([documentId, offlineChange, onlineChange]) => {
      await api.requireSuccess("PUT", documentId, { text: "Pay 15000 euros for 24 months.\n" });
      const sam = await createCaller({ sub: "sam", role: isControl ? "editor" : "suggester" }).openDocument(documentId);
      const bea = await createCaller({ sub: "bea", role: "editor" }).openDocument(documentId);
      await waitUntilSeen(api, documentId, sam, bea);
      sam.disconnect();
      void sam[isControl ? "submit" : "suggest"](createReplacement(sam, offlineChange));
      await bea.submit(createReplacement(bea, onlineChange));
      await waitUntilSeen(api, documentId, bea);
      sam.reconnect();
      await waitUntilSeen(api, documentId, sam, bea);
      bea.acceptSuggestions();
      await waitUntilSeen(api, documentId, sam, bea);
      return (await api.tryFreeze(documentId)) === "open_conflicts" ? [] : [`${bea.getText().trim()} has no conflict`];
    });
    return (await Promise.all(results)).flat();
  },
);
