import { createButton, createElement } from "./dom.js";
import { describeError } from "./error-messages.js";

export interface DialogOptions {
  readonly title: string;
  readonly content: readonly Node[];
  /** The dialog stays open and displays the error if `run` fails. Without this, it only has a Close button. */
  readonly submit?: { readonly label: string; readonly run: () => void | Promise<void> };
  readonly onClose?: () => void;
}

export function showDialog({ title, content, submit, onClose }: DialogOptions): void {
  const errorMessage = createElement("p", { className: "dialog-error", role: "alert" });
  const buttons = createElement(
    "div",
    { className: "dialog-buttons" },
    createButton(submit ? "Cancel" : "Close", () => dialog.close()),
  );
  const form = createElement("form", {}, createElement("h2", {}, title), ...content, errorMessage, buttons);
  const dialog = createElement("dialog", { ariaLabel: title }, form);
  if (submit) {
    const submitButton = createElement("button", { className: "button primary" }, submit.label);
    buttons.append(submitButton);
    const runSubmit = async () => {
      submitButton.disabled = true;
      try {
        await submit.run();
        dialog.close();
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
  dialog.addEventListener("close", () => {
    dialog.remove();
    onClose?.();
  });
  document.body.append(dialog);
  dialog.showModal();
}

export function createField(label: string, control: HTMLElement): HTMLElement {
  return createElement("label", { className: "field" }, createElement("span", {}, label), control);
}
