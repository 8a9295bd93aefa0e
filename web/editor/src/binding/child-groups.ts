/** A group of more than twice this many children is split. */
const GROUP_SIZE = 16;

const slotsByChild = new WeakMap<Element, HTMLSlotElement>();

/** Returns the group of `child`, if it has one. */
export function findGroup(child: Element): HTMLSlotElement | undefined {
  return slotsByChild.get(child);
}

/**
 * Gives a new group of existing children the part `split` until it has been laid out. The browser would skip it in its
 * first frame, and the text below would move by the error of its estimated height.
 */
function markAsSplit(slot: HTMLSlotElement): void {
  slot.part.add("split");
  requestAnimationFrame(() => requestAnimationFrame(() => slot.part.remove("split")));
}

/**
 * Lays out the children of `host` in groups, which a style sheet can skip with `content-visibility` on `::part(group)`.
 * The browser otherwise visits every child in every frame, even a skipped one. Each group is a slot in a closed shadow tree,
 * so the children stay the children of `host`. A group has its number of children in `--child-count`.
 */
export class ChildGroups {
  readonly #host: HTMLElement;
  #firstSlot: HTMLSlotElement | undefined;
  #childrenBySlot = new Map<HTMLSlotElement, Element[]>();
  #slotCount = 0;

  constructor(host: HTMLElement) {
    this.#host = host;
  }

  /** Call after adding or removing children. Until then, a new child is displayed in the first group. */
  assignChildren(): void {
    const host = this.#host;
    if (this.#firstSlot === undefined) {
      if (host.childElementCount <= 2 * GROUP_SIZE) return;
      this.#firstSlot = host.attachShadow({ mode: "closed" }).appendChild(this.#createSlot());
    }
    const previous = this.#childrenBySlot;
    this.#childrenBySlot = this.#collectChildren(this.#firstSlot);
    for (const slot of previous.keys()) if (!this.#childrenBySlot.has(slot)) slot.remove();
    let previousSlot: HTMLSlotElement | undefined;
    for (const [slot, children] of this.#childrenBySlot) {
      if (previousSlot !== undefined && previousSlot.nextSibling !== slot) previousSlot.after(slot);
      previousSlot = slot;
      if (!previous.has(slot) && children.some((child) => slotsByChild.has(child))) markAsSplit(slot);
      if (children.length !== previous.get(slot)?.length) slot.style.setProperty("--child-count", `${children.length}`);
      slot.part.toggle("last", children.at(-1) === host.lastElementChild);
      for (const child of children) {
        if (slotsByChild.get(child) === slot) continue;
        slotsByChild.set(child, slot);
        if (child.slot !== slot.name) child.slot = slot.name;
      }
    }
  }

  /** Returns the groups in order. A child keeps its group if it can, since a change of slot discards its layout. */
  #collectChildren(firstSlot: HTMLSlotElement): Map<HTMLSlotElement, Element[]> {
    let children: Element[] = [];
    const groups = new Map([[firstSlot, children]]);
    for (let child = this.#host.firstElementChild; child; child = child.nextElementSibling) {
      const slot = slotsByChild.get(child);
      if (slot !== undefined && children.length > 0 && !groups.has(slot)) groups.set(slot, (children = []));
      children.push(child);
    }
    const splitGroups = new Map<HTMLSlotElement, Element[]>();
    for (const [slot, members] of groups) {
      const size = members.length > 2 * GROUP_SIZE ? GROUP_SIZE : 2 * GROUP_SIZE;
      splitGroups.set(slot, members.slice(0, size));
      for (let index = size; index < members.length; index += size)
        splitGroups.set(this.#createSlot(), members.slice(index, index + size));
    }
    return splitGroups;
  }

  /** The first slot has no name, so it takes every child without a `slot` attribute. */
  #createSlot(): HTMLSlotElement {
    const slot = this.#host.ownerDocument.createElement("slot");
    slot.part.add("group");
    if (this.#slotCount++ === 0) slot.part.add("first");
    else slot.name = String(this.#slotCount);
    return slot;
  }
}
