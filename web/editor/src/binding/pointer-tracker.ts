/**
 * Tracks whether the user is selecting with the mouse. Remote edits wait meanwhile: they would move
 * the text under the pointer, and the selection would extend to whatever arrives there.
 */
export class PointerTracker {
  #isSelecting = false;
  readonly #listeners = new AbortController();

  constructor(element: HTMLElement) {
    const options = { signal: this.#listeners.signal, capture: true };
    const { ownerDocument } = element;
    const endSelection = () => (this.#isSelecting = false);
    element.addEventListener("mousedown", ({ button }) => (this.#isSelecting = button === 0), options);
    // After the start of a drag and drop or of a context menu, the page gets no "mouseup".
    for (const type of ["mouseup", "dragstart", "contextmenu"])
      ownerDocument.addEventListener(type, endSelection, options);
    // Nor does it if the button is released while another window has the focus.
    ownerDocument.defaultView?.addEventListener("blur", endSelection, { signal: options.signal });
    ownerDocument.addEventListener("mousemove", ({ buttons }) => buttons === 0 && endSelection(), options);
  }

  get isSelecting(): boolean {
    return this.#isSelecting;
  }

  destroy(): void {
    this.#listeners.abort();
  }
}
