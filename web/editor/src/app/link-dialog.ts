import type { EditorState } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { findLink, parseAddress, setLink } from "../editing/links.js";
import { createField, showDialog } from "./dialog.js";
import { createElement } from "./dom.js";

/** Reads the view's state only now, because remote edits may have moved the selection. */
function applyAddress(view: EditorView, address: string, hadTarget: boolean): void {
  const url = address === "" ? null : parseAddress(address);
  if (url === null && address !== "") {
    throw new Error(
      "Enter an http:, https: or mailto: address of up to 2,048 characters, such as https://example.com/terms.",
    );
  }
  if (hadTarget && !hasTarget(view.state)) throw new Error("Someone else has deleted the text to link.");
  setLink(url, address)(view.state, view.dispatch);
}

function hasTarget(state: EditorState): boolean {
  return !state.selection.empty || findLink(state) !== null;
}

export function showLinkDialog(view: EditorView): void {
  const currentUrl = findLink(view.state)?.url ?? "";
  const hadTarget = hasTarget(view.state);
  const address = createElement("input", { value: currentUrl, placeholder: "https://", autocomplete: "off" });
  const content: HTMLElement[] = [createField("Address", address)];
  if (currentUrl !== "") {
    const anchor = createElement("a", { href: currentUrl, target: "_blank", rel: "noopener noreferrer" }, "Open link");
    content.push(createElement("p", {}, anchor, ", or clear the address to remove it."));
  }
  showDialog({
    title: "Link",
    content,
    submit: { label: "Apply", run: () => applyAddress(view, address.value.trim(), hadTarget) },
    onClose: () => view.focus(),
  });
}
