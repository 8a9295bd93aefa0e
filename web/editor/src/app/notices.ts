import { createButton, createElement } from "./dom.js";

export interface Notice {
  readonly title: string;
  readonly message: string;
  /** Text that is not in the stored document, displayed for the user to copy. */
  readonly unsavedText?: string;
  readonly onDismiss?: () => void;
}

/** Messages above the page that stay until the user dismisses them. */
export class NoticeList {
  readonly element = createElement("div", { className: "notices" });
  readonly #noticesByKey = new Map<string, HTMLElement>();

  /** Replaces any notice with the same `key`, which bounds the list. */
  show(key: string, { title, message, unsavedText, onDismiss }: Notice): void {
    const content = createElement("div", {}, createElement("strong", {}, title), " ", message);
    if (unsavedText) {
      content.append(createElement("textarea", { readOnly: true, value: unsavedText, ariaLabel: "Unsaved text" }));
    }
    const dismissButton = createButton("Dismiss", () => {
      notice.remove();
      onDismiss?.();
    });
    const notice = createElement("div", { className: "notice", role: "alert" }, content, dismissButton);
    this.#noticesByKey.get(key)?.remove();
    this.#noticesByKey.set(key, notice);
    this.element.append(notice);
  }
}
