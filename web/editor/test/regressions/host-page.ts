// A host page's program, which the browser runs.
import { LatticeClient } from "@lattice-docs/client";
import { createKeymapPlugins, EditorBinding } from "../../src/index.js";

export async function mountEditor(urls: string[], token: string, documentId: string) {
  const liveDocument = await new LatticeClient({ urls, token }).openDocument(documentId);
  const refusals: unknown[] = [];
  const binding = new EditorBinding(document.querySelector("main")!, liveDocument, {
    plugins: createKeymapPlugins(),
    onRefusedEdit: (error) => refusals.push(error),
  });
  return { liveDocument, binding, refusals };
}
