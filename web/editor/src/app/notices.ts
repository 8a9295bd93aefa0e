import { SOFT_BREAK } from "../binding/schema.js";
import { createButton, createElement } from "./dom.js";

export interface Notice {
  readonly title: string;
  readonly message: string;
  /** Text that is not in the stored document, displayed for the user to copy. */
  readonly unsavedText?: string;
  /** A button that resolves the notice. */
  readonly action?: HTMLElement;
  /** Default: true. */
  readonly isDismissible?: boolean;
  readonly onDismiss?: () => void;
}

/** Messages above the page that stay until the user dismisses them. */
export class NoticeList {
  readonly element = createElement("div", { className: "notices" });
  readonly #noticesByKey = new Map<string, HTMLElement>();

  /** Replaces any notice with the same `key`, which bounds the list. */
  show(key: string, { title, message, unsavedText, action, isDismissible = true, onDismiss }: Notice): void {
    const content = createElement("div", {}, createElement("strong", {}, title), " ", message);
    if (unsavedText) {
      const value = unsavedText.replaceAll(SOFT_BREAK, "\n");
      content.append(createElement("textarea", { readOnly: true, value, ariaLabel: "Unsaved text" }));
    }
    const dismissButton = createButton("Dismiss", () => {
      notice.remove();
      onDismiss?.();
    });
    const notice = createElement("div", { className: "notice", role: "alert" }, content);
    if (action) notice.append(action);
    if (isDismissible) notice.append(dismissButton);
    this.hide(key);
    this.#noticesByKey.set(key, notice);
    this.element.append(notice);
  }

  hide(key: string): void {
    this.#noticesByKey.get(key)?.remove();
  }
}
