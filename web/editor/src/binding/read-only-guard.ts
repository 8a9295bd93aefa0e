import type { EditorView } from "prosemirror-view";

/**
 * Reverts what other scripts, such as a highlighting extension, change in a read-only view.
 * ProseMirror does not track these mutations, and would apply its next update to nodes that no
 * longer hold the text that it wrote.
 *
 * They are reverted only when ProseMirror needs the DOM. An immediate revert would loop with an
 * extension that responds to each mutation.
 */
export class ReadOnlyGuard {
  readonly #view: EditorView;
  #records: MutationRecord[] = [];
  readonly #observer = new MutationObserver((records) => (this.#records = this.#records.concat(records)));
  readonly #listeners = new AbortController();

  constructor(view: EditorView) {
    this.#view = view;
    // ProseMirror maps the selection that follows to positions, and copies the text between them.
    view.dom.addEventListener("pointerdown", () => this.runUpdate(() => {}), { signal: this.#listeners.signal });
    this.#observe();
  }

  /** Calls `update` with the DOM as the previous update left it. */
  runUpdate(update: () => void): void {
    const records = this.#records.concat(this.#observer.takeRecords());
    this.#records = [];
    this.#observer.disconnect();
    for (const record of records.reverse()) revertMutation(record);
    update();
    this.#observe();
  }

  destroy(): void {
    this.#observer.disconnect();
    this.#listeners.abort();
  }

  #observe(): void {
    if (this.#view.editable) return;
    this.#observer.observe(this.#view.dom, { subtree: true, childList: true, characterDataOldValue: true });
  }
}

function revertMutation({ type, target, oldValue, addedNodes, removedNodes, nextSibling }: MutationRecord): void {
  if (type === "characterData") target.nodeValue = oldValue;
  for (const node of addedNodes) if (node.parentNode === target) target.removeChild(node);
  // Changes to a script's own element are not observed before that element is inserted.
  const successor = nextSibling?.parentNode === target ? nextSibling : null;
  for (const node of removedNodes) target.insertBefore(node, successor);
}
