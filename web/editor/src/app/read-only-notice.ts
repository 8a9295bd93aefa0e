import { isReadOnlyRole } from "@lattice-docs/client";
import type { EditorContext } from "./context.js";

/**
 * Tells the user when the page becomes read-only under their hands, and keeps what they type before they notice it,
 * which the browser would discard.
 */
export function reportReadOnlyState({ liveDocument, binding, notices }: EditorContext): void {
  const { view } = binding;
  let refusedText = "";
  let wasEditable = view.editable;
  const showNotice = () => {
    const isFrozen = liveDocument.frozenSeq !== null;
    const title = isFrozen ? "The document has been frozen for signing." : "The document is now read-only for you.";
    notices.show("readOnly", {
      title,
      message: refusedText === "" ? "It takes no more changes." : "What you typed since then was not added.",
      unsavedText: refusedText,
      onDismiss: () => (refusedText = ""),
    });
  };
  // A frozen document may say so just after it opens, which interrupts only a user who has begun to type.
  let hasTyped = false;
  binding.onUpdate(() => {
    if (view.editable === wasEditable) return;
    wasEditable = view.editable;
    if (view.editable) notices.hide("readOnly");
    else if (hasTyped && liveDocument.error === null) showNotice();
  });
  const addRefusedText = (text: string) => {
    refusedText += text;
    if (refusedText !== "") showNotice();
  };
  const canEverEdit = !isReadOnlyRole(liveDocument.role);
  view.dom.addEventListener("keydown", (event) => {
    hasTyped ||= view.editable;
    const { key, ctrlKey, metaKey } = event;
    const isShortcut = (ctrlKey || metaKey) && !event.getModifierState("AltGraph");
    if (view.editable || !canEverEdit || isShortcut) return;
    // Before any text, Space and Enter belong to a reader.
    const text = key === "Enter" ? "\n" : key;
    if (key === "Backspace") refusedText = refusedText.replace(/.$/su, "");
    else if (!/^.$/su.test(text) || (refusedText + text).trim() === "") return;
    event.preventDefault();
    addRefusedText(key === "Backspace" ? "" : text);
  });
}
