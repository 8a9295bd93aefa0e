// The browser's cost per frame grows with the number of elements that it must consider, even if `content-visibility`
// skips their content. So a long document's lines are wrapped in groups, which it skips as a whole. A group is a mark
// on its lines, which takes no position and is no part of the Delta. The first lines have no group, nor does a short
// document. See journal/editor-frame-cost.md.
import { Fragment, type Mark, type Node } from "prosemirror-model";
import { Plugin } from "prosemirror-state";
import { Step, StepResult } from "prosemirror-transform";
import type { MarkViewConstructor } from "prosemirror-view";
import { LINE_GROUP_CLASS } from "./line-elements.js";
import { schema } from "./schema.js";

/** A group is divided into parts of this size when it has more than twice as many lines. */
const GROUP_LINE_COUNT = 32;

/** About one row of a clause on the page. */
const CHARACTERS_PER_ROW = 85;

let nextGroupId = 0;

/** The counts give the style sheet an estimate of the height. With a poor one, a jump to a nearby line would miss it. */
function createGroupMark(lines: readonly Node[]): Mark {
  const rowCount = lines.reduce((sum, line) => sum + Math.floor(line.content.size / CHARACTERS_PER_ROW) + 1, 0);
  return schema.marks.lineGroup.create({ id: nextGroupId++, lineCount: lines.length, rowCount });
}

/**
 * Adds each new line to the group of the line before it, and divides large groups. Returns `doc` if neither is needed.
 *
 * @param keptLineIndex a line that must keep its group, because ProseMirror redraws a line that changes groups
 */
export function assignLineGroups(doc: Node, keptLineIndex = -1): Node {
  let lines: Node[] | undefined;
  let marks: readonly Mark[] = [];
  let startIndex = 0;
  const endGroup = (endIndex: number) => {
    const isKept = keptLineIndex >= startIndex && keptLineIndex < endIndex;
    const isDivided = endIndex - startIndex > 2 * GROUP_LINE_COUNT && !isKept;
    for (let index = startIndex; index < endIndex; index++) {
      if (isDivided && index > startIndex && (index - startIndex) % GROUP_LINE_COUNT === 0) {
        marks = [createGroupMark(doc.children.slice(index, Math.min(index + GROUP_LINE_COUNT, endIndex)))];
      }
      const line = doc.child(index);
      if (line.marks[0] !== marks[0]) (lines ??= [...doc.children])[index] = line.mark(marks);
    }
    startIndex = endIndex;
  };
  doc.children.forEach((line, index) => {
    if (line.marks.length === 0 || line.marks[0] === marks[0]) return;
    endGroup(index);
    marks = line.marks;
  });
  endGroup(doc.childCount);
  return lines ? doc.copy(Fragment.from(lines)) : doc;
}

/** Changes only groups. ProseMirror's step for one line's mark copies all lines, so a long paste would take quadratic time. */
export class GroupLinesStep extends Step {
  readonly #keptLineIndex: number;

  constructor(keptLineIndex: number) {
    super();
    this.#keptLineIndex = keptLineIndex;
  }

  apply(doc: Node): StepResult {
    return StepResult.ok(assignLineGroups(doc, this.#keptLineIndex));
  }

  invert(): Step {
    return this;
  }

  map(): Step {
    return this;
  }

  toJSON(): object {
    return { stepType: "groupLines" };
  }
}

const createGroupView: MarkViewConstructor = ({ attrs }, view) => {
  const dom = view.dom.ownerDocument.createElement("div");
  dom.className = LINE_GROUP_CLASS;
  dom.style.setProperty("--line-count", String(attrs.lineCount));
  dom.style.setProperty("--row-count", String(attrs.rowCount));
  return { dom, ignoreMutation: (mutation) => mutation.type === "attributes" };
};

/** Renders the groups, and appends a `GroupLinesStep` to each transaction that needs one. */
export function createLineGroupPlugin(isComposing: () => boolean): Plugin {
  return new Plugin({
    props: { markViews: { lineGroup: createGroupView } },
    appendTransaction(_transactions, oldState, state) {
      if (state.doc === oldState.doc) return null;
      const transaction = state.tr.step(new GroupLinesStep(isComposing() ? state.selection.$head.index(0) : -1));
      return transaction.doc === state.doc ? null : transaction.setStoredMarks(state.storedMarks);
    },
  });
}
