import { createButton, createElement } from "../app/dom.js";
import { describeError } from "../app/error-messages.js";

export interface CommentFormOptions {
  /** The accessible name of the text field, and its placeholder. */
  readonly label: string;
  readonly submitLabel: string;
  readonly initialText?: string;
  /** Displayed between the text and the buttons. */
  readonly controls?: readonly Node[];
  /** If this fails, the form keeps its text and displays the error. */
  readonly saveText: (text: string) => Promise<unknown>;
  /** Called after a save or a cancellation. */
  readonly onClose: () => void;
}

/** A field for one comment. Ctrl+Enter saves it, and Escape cancels it while it is unchanged. */
export class CommentForm {
  readonly element: HTMLFormElement;
  readonly #field: HTMLTextAreaElement;
  readonly #initialText: string;

  constructor({ label, submitLabel, initialText = "", controls = [], saveText, onClose }: CommentFormOptions) {
    const field = createElement("textarea", {
      ariaLabel: label,
      placeholder: label,
      value: initialText,
      rows: 2,
      dir: "auto",
    });
    const submitButton = createElement("button", { className: "button primary" }, submitLabel);
    const errorMessage = createElement("p", { className: "comment-error", role: "alert" });
    const closeForm = () => {
      field.value = initialText;
      errorMessage.textContent = "";
      onClose();
    };
    const cancelButton = createButton("Cancel", closeForm);
    const setSaving = (isSaving: boolean) => {
      field.readOnly = submitButton.disabled = cancelButton.disabled = isSaving;
      submitButton.textContent = isSaving ? "Saving…" : submitLabel;
    };
    const submitText = async () => {
      if (field.readOnly || field.value.trim() === "") return;
      setSaving(true);
      errorMessage.textContent = "";
      try {
        // A paste from Word or a PDF has vertical tabs and form feeds.
        await saveText(field.value.trim().replace(/[^\P{Cc}\t\n]/gu, "\n"));
        closeForm();
      } catch (error) {
        errorMessage.textContent = describeError(error);
      }
      setSaving(false);
    };
    const buttons = createElement("div", { className: "comment-actions" }, submitButton, cancelButton);
    this.element = createElement("form", { className: "comment-form" }, field, ...controls, errorMessage, buttons);
    this.element.addEventListener("submit", (event) => {
      event.preventDefault();
      void submitText();
    });
    field.addEventListener("keydown", ({ key, ctrlKey, metaKey, isComposing }) => {
      if (key === "Enter" && (ctrlKey || metaKey) && !isComposing) void submitText();
      else if (key === "Escape" && !this.hasUnsavedText && !isComposing) closeForm();
    });
    this.#field = field;
    this.#initialText = initialText;
  }

  get hasUnsavedText(): boolean {
    return this.#field.value.trim() !== this.#initialText.trim();
  }

  get text(): string {
    return this.#field.value;
  }

  focus(): void {
    this.#field.focus();
  }
}
