import type { EditorView } from "prosemirror-view";
import { normalizeLink } from "../binding/schema.js";
import { findLink, setLink } from "../editing/commands.js";
import { createField, showDialog } from "./dialog.js";
import { createElement } from "./dom.js";

/** Completes a bare host name or email address, and returns null for an empty `address`. */
function parseAddress(address: string): string | null {
  if (address === "") return null;
  const hasProtocol = /^[a-z][a-z0-9+-]*:(?!\d)/i.test(address);
  const defaultProtocol = /^[^/]+@/.test(address) ? "mailto:" : "https://";
  const url = normalizeLink(hasProtocol ? address : defaultProtocol + address);
  if (url === null) throw new Error("Enter an http:, https: or mailto: address of up to 2,048 characters.");
  return url;
}

export function showLinkDialog(view: EditorView): void {
  const currentUrl = findLink(view.state)?.url ?? "";
  const address = createElement("input", { value: currentUrl, placeholder: "https://", autocomplete: "off" });
  const content: HTMLElement[] = [createField("Address", address)];
  if (currentUrl !== "") {
    const anchor = createElement("a", { href: currentUrl, target: "_blank", rel: "noopener noreferrer" }, "Open link");
    content.push(createElement("p", {}, anchor, ", or clear the address to remove it."));
  }
  showDialog({
    title: "Link",
    content,
    // The state is read on submission, because remote edits may have moved the selection.
    submit: { label: "Apply", run: () => void setLink(parseAddress(address.value.trim()))(view.state, view.dispatch) },
    onClose: () => view.focus(),
  });
}
