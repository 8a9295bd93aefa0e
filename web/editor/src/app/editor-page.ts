import { type Client, isEditorRole, type LatticeDocument } from "@lattice-docs/client";
import { Download } from "lucide";
import { EditorBinding } from "../binding/editor-binding.js";
import { createClipboardPlugin } from "../clipboard/clipboard-plugin.js";
import { CommentPanel } from "../comments/comment-panel.js";
import { createCommentPlugin } from "../comments/comment-plugin.js";
import { createConflictPanel } from "../conflicts/conflict-panel.js";
import { createConflictPlugin } from "../conflicts/conflict-plugin.js";
import { createClauseNumberPlugin } from "../editing/clause-number-plugin.js";
import { createKeymapPlugins } from "../editing/keymap.js";
import { createLinkClickPlugin } from "../editing/link-click-plugin.js";
import { downloadExport } from "../history/download-export.js";
import { HistoryPanel } from "../history/history-panel.js";
import { reportRestores } from "../history/restore-notice.js";
import { createRemoteCursorPlugin } from "../presence/remote-cursors.js";
import { SearchPanel } from "../search/search-panel.js";
import type { EditorContext } from "./context.js";
import { createButton, createElement } from "./dom.js";
import { reportRefusedEdit, reportUnsavedEdits } from "./edit-notices.js";
import { accessSessionStorage } from "./editor-link.js";
import logoUrl from "./logo.svg";
import { createNewDocumentButton } from "./new-document.js";
import { NoticeList } from "./notices.js";
import { createOpenButton } from "./open-file.js";
import { createOutline } from "./outline.js";
import { confineCopyToDocument } from "./page-copy.js";
import { createParticipantList } from "./participant-list.js";
import { createPasteReporter } from "./paste-notice.js";
import { createSaveStatus } from "./save-status.js";
import { keepFocusInText } from "./text-focus.js";
import { createToolbar } from "./toolbar.js";
import { createSuggestionBar } from "../suggestions/suggestion-bar.js";

/** Replaces the body with the editor for `liveDocument`. */
export function mountEditorPage(client: Client, liveDocument: LatticeDocument): EditorContext {
  const notices = new NoticeList();
  const page = createElement("div", { className: "page" });
  const binding = new EditorBinding(page, liveDocument, {
    label: `Text of ${liveDocument.id}`,
    plugins: [
      ...createKeymapPlugins(),
      createClipboardPlugin({ onPaste: createPasteReporter(notices) }),
      createClauseNumberPlugin(),
      createLinkClickPlugin(),
      createRemoteCursorPlugin(liveDocument),
      createConflictPlugin(liveDocument),
      createCommentPlugin(liveDocument),
    ],
    onRefusedEdit: (error) => reportRefusedEdit(notices, error),
  });
  const context: EditorContext = { client, liveDocument, binding, notices };
  const historyPanel = new HistoryPanel(context);
  const commentPanel = new CommentPanel(context);
  const workspace = createElement(
    "div",
    { className: "workspace" },
    createElement("main", { className: "page-scroller" }, page),
    commentPanel.element,
    createConflictPanel(context),
    createSuggestionBar(context),
    createOutline(context),
    historyPanel.preview.element,
    historyPanel.element,
  );
  const header = createHeader(context, [commentPanel.toggleButton, historyPanel.toggleButton]);
  const searchPanel = new SearchPanel(binding, () => historyPanel.preview.element.hidden === true);
  const toolbar = createToolbar(context, () => searchPanel.open());
  document.body.replaceChildren(header, toolbar, searchPanel.element, notices.element, workspace);
  reportUnsavedEdits(context);
  reportRestores(context);
  rememberSuggestionMode(context);
  keepFocusInText(binding.view);
  confineCopyToDocument(binding.view, historyPanel.preview);
  binding.view.focus();
  return context;
}

/** Otherwise a reload would silently turn the next keys into direct edits. */
function rememberSuggestionMode({ binding, liveDocument }: EditorContext): void {
  const key = `lattice-suggests:${liveDocument.id}`;
  let isSuggesting = accessSessionStorage((storage) => storage.getItem(key)) === "true";
  if (isSuggesting) binding.isSuggesting = true;
  binding.onUpdate(() => {
    if (binding.isSuggesting === isSuggesting) return;
    ({ isSuggesting } = binding);
    accessSessionStorage((storage) => storage.setItem(key, String(isSuggesting)));
  });
}

function createHeader(context: EditorContext, panelButtons: readonly HTMLElement[]): HTMLElement {
  const actions = createElement(
    "div",
    { className: "header-actions" },
    createParticipantList(context),
    ...panelButtons,
  );
  const { client, liveDocument, notices, binding } = context;
  actions.append(createButton("Download", () => void downloadExport(context, "docx", null), Download));
  if (isEditorRole(liveDocument.role))
    actions.append(
      createOpenButton(context),
      createNewDocumentButton(client, notices, () => binding.view.focus()),
    );
  return createElement(
    "header",
    { className: "header" },
    createElement("img", { src: logoUrl, alt: "Lattice", width: 30, height: 30 }),
    createElement("span", { className: "document-name" }, liveDocument.id),
    createSaveStatus(context),
    actions,
  );
}
