import type { Client, LatticeDocument } from "@lattice-docs/client";
import type { EditorBinding } from "../binding/editor-binding.js";
import type { NoticeList } from "./notices.js";

/** What each part of the page is built from. */
export interface EditorContext {
  readonly client: Client;
  readonly liveDocument: LatticeDocument;
  readonly binding: EditorBinding;
  readonly notices: NoticeList;
}
