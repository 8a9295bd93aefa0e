import type { EditorContext } from "../app/context.js";
import { showDialog } from "../app/dialog.js";
import { createElement } from "../app/dom.js";

/** Returns the comments for a Word file, or null if the user cancels. It has private ones only if the user asks for them. */
export function selectExportedComments({ liveDocument, binding }: EditorContext): Promise<"all" | "shared" | null> {
  const { comments, frozenSeq } = liveDocument;
  if (frozenSeq !== null || !comments.getThreads().some((thread) => thread.private)) return Promise.resolve("shared");
  const checkBox = createElement("input", { type: "checkbox" });
  const label = createElement("label", {}, checkBox, ` Include the comments that are private to ${comments.side}`);
  return new Promise((resolve) => {
    showDialog({
      title: "Private comments",
      content: [
        createElement("p", {}, "Anyone who gets the file can read its comments."),
        createElement("p", {}, label),
      ],
      submit: { label: "Download Word file", run: () => resolve(checkBox.checked ? "all" : "shared") },
      onClose: () => {
        resolve(null);
        binding.view.focus();
      },
    });
  });
}
