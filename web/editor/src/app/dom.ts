import { OBJECT_CHARACTER } from "@lattice-docs/client";
import { createElement as createIconElement, type IconNode } from "lucide";
import { SOFT_BREAK } from "../binding/schema.js";

/** Creates an element. String children become text nodes, so users' text is never parsed as HTML. */
export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: Partial<HTMLElementTagNameMap[Tag]> = {},
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flatMap((child) => (typeof child === "string" ? renderText(child) : child)));
  return element;
}

function renderText(text: string): (Node | string)[] {
  return text
    .replaceAll(OBJECT_CHARACTER, "[reference, note or image]")
    .split(SOFT_BREAK)
    .flatMap((segment, index) => (index > 0 ? [document.createElement("br"), segment] : segment));
}

export function createIcon(icon: IconNode): SVGElement {
  return createIconElement(icon, { "aria-hidden": "true", class: "icon" });
}

export function createButton(label: string, onclick: () => void, icon?: IconNode): HTMLButtonElement {
  const children = icon ? [createIcon(icon), label] : [label];
  return createElement("button", { type: "button", className: "button", onclick }, ...children);
}

/** Returns a function that schedules one call of `callback` after `delayMillis`, unless one is scheduled. */
export function throttleCalls(callback: () => void, delayMillis: number): () => void {
  let timerId: number | undefined;
  return () => {
    timerId ??= window.setTimeout(() => {
      timerId = undefined;
      callback();
    }, delayMillis);
  };
}
