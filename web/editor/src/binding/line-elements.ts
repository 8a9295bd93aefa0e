import type { EditorView } from "prosemirror-view";

export const LINE_GROUP_CLASS = "lattice-line-group";

/** Whether a child of the editable element holds several lines. See line-groups.ts. */
export function isLineGroup(element: Element): boolean {
  return element.className === LINE_GROUP_CLASS;
}

/** Returns the elements of the lines with indexes in `[firstIndex, endIndex)`. */
export function getLineElements(view: EditorView, firstIndex = 0, endIndex = Infinity): Element[] {
  const lines: Element[] = [];
  let index = 0;
  const addLine = (line: Element) => {
    if (index >= firstIndex && index < endIndex) lines.push(line);
    index++;
  };
  for (let child = view.dom.firstElementChild; child && index < endIndex; child = child.nextElementSibling) {
    if (!isLineGroup(child)) addLine(child);
    else if (index + child.childElementCount <= firstIndex) index += child.childElementCount;
    else for (let line = child.firstElementChild; line; line = line.nextElementSibling) addLine(line);
  }
  return lines;
}

export function getLineElement(view: EditorView, lineIndex: number): Element | undefined {
  return getLineElements(view, lineIndex, lineIndex + 1)[0];
}

/**
 * Returns the first line that reaches down to `viewportY`, or else the last one. It measures no text, and the lines of
 * only one group, since measuring lays out what `content-visibility` skips.
 */
export function findLineElementAt(view: EditorView, viewportY: number): Element {
  const findChild = ({ children }: Element) => {
    let low = 0;
    let high = children.length - 1;
    while (low < high) {
      const middle = (low + high) >> 1;
      if (children[middle]!.getBoundingClientRect().bottom < viewportY) low = middle + 1;
      else high = middle;
    }
    return children[low]!;
  };
  const child = findChild(view.dom);
  return isLineGroup(child) ? findChild(child) : child;
}
