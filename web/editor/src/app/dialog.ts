import { createButton, createElement } from "./dom.js";
import { describeError } from "./error-messages.js";

export interface DialogOptions {
  readonly title: string;
  readonly content: readonly Node[];
  /**
   * The dialog stays open and displays the error if `run` fails. `signal` aborts when the user cancels the dialog, and
   * `run` must start nothing afterwards. Without this, the dialog only has a Close button.
   */
  readonly submit?: { readonly label: string; readonly run: (signal: AbortSignal) => void | Promise<void> };
  readonly onClose?: () => void;
}

export function showDialog({ title, content, submit, onClose }: DialogOptions): void {
  const cancellation = new AbortController();
  const closeDialog = () => {
    dialog.close();
    dialog.remove();
    onClose?.();
  };
  const cancelDialog = () => {
    if (!dialog.isConnected) return;
    cancellation.abort();
    closeDialog();
  };
  const heading = createElement("h2", { tabIndex: -1 }, title);
  const errorMessage = createElement("p", { className: "dialog-error", role: "alert" });
  const buttons = createElement(
    "div",
    { className: "dialog-buttons" },
    createButton(submit ? "Cancel" : "Close", cancelDialog),
  );
  const form = createElement("form", {}, heading, ...content, errorMessage, buttons);
  const dialog = createElement("dialog", { ariaLabel: title }, form);
  // Never a button or a check box, which the next Space or Enter would press.
  const resetFocus = () => (form.querySelector<HTMLElement>(".field > input") ?? heading).focus();
  if (submit) {
    const submitButton = createElement("button", { className: "button primary" }, submit.label);
    // The second click of a double click would confirm what the first one has only just displayed.
    submitButton.addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
    buttons.append(submitButton);
    const runSubmit = async () => {
      resetFocus();
      submitButton.disabled = true;
      errorMessage.textContent = "";
      try {
        await submit.run(cancellation.signal);
        if (dialog.isConnected) closeDialog();
      } catch (error) {
        errorMessage.textContent = describeError(error);
        submitButton.disabled = false;
      }
    };
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      void runSubmit();
    });
  }
  // "cancel" is immediate. "close" can be a frame later, but no way of closing a dialog omits it.
  for (const type of ["cancel", "close"]) dialog.addEventListener(type, cancelDialog);
  document.body.append(dialog);
  dialog.showModal();
  resetFocus();
}

export function createField(label: string, control: HTMLElement): HTMLElement {
  return createElement("label", { className: "field" }, createElement("span", {}, label), control);
}
