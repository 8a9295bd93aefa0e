import { type Attributes, Delta, isLineAttribute } from "@lattice-docs/client";
import { Fragment, type Mark, type Node, Slice } from "prosemirror-model";
import { Step, StepResult, type Transform } from "prosemirror-transform";
import { createMark } from "./conversion.js";
import { findLineStart } from "./line-search.js";
import { schema } from "./schema.js";

/**
 * Replaces the lines that start at `from` by lines with the same text, and therefore moves no position. ProseMirror's own
 * steps format one line each, and each takes time linear in the number of lines.
 */
class FormatStep extends Step {
  readonly #from: number;
  readonly #lines: Fragment;

  constructor(from: number, lines: Fragment) {
    super();
    this.#from = from;
    this.#lines = lines;
  }

  get #to(): number {
    return this.#from + this.#lines.size;
  }

  override apply(doc: Node): StepResult {
    return StepResult.fromReplace(doc, this.#from, this.#to, new Slice(this.#lines, 0, 0));
  }

  override invert(doc: Node): Step {
    return new FormatStep(this.#from, doc.content.cut(this.#from, this.#to));
  }

  /** The binding rebases Deltas, never steps. */
  override map(): null {
    return null;
  }

  override toJSON(): unknown {
    return { stepType: "format", from: this.#from, lines: this.#lines.toJSON() as unknown };
  }
}

/** Applies `formats`, which has only retains, as one step. Adds none if nothing changes. */
export function applyFormats(transform: Transform, formats: Delta): void {
  const [first] = formats.chop().ops;
  if (first === undefined) return;
  const start = findLineStart(transform.doc, first.attributes ? 0 : (first.retain as number));
  const operations = new Delta.OpIterator(formats.ops);
  if (start.index > 0) operations.next(start.index);
  const oldLines = transform.doc.children;
  const lines: Node[] = [];
  for (let lineIndex = start.lineIndex; lineIndex < oldLines.length && operations.hasNext(); lineIndex++) {
    lines.push(formatLine(oldLines[lineIndex]!, operations));
  }
  if (lines.every((line, offset) => line === oldLines[start.lineIndex + offset])) return;
  transform.step(new FormatStep(start.index + start.lineIndex, Fragment.from(lines)));
}

/**
 * Sets the inline `attributes` between the positions `from` and `to`. A null value removes one.
 *
 * @param requiredMark limits the change to text with this mark, so that removing a superscript keeps a subscript
 */
export function formatText(
  transform: Transform,
  from: number,
  to: number,
  attributes: Attributes,
  requiredMark?: Mark,
): void {
  const formats = new Delta();
  let [lineIndex, endIndex] = [0, 0];
  transform.doc.nodesBetween(from, to, (node, position, _parent, childIndex) => {
    if (!node.isInline) lineIndex = childIndex;
    else if (!requiredMark || requiredMark.isInSet(node.marks)) {
      const startIndex = Math.max(position, from) - lineIndex - 1;
      formats.retain(startIndex - endIndex);
      endIndex = Math.min(position + node.nodeSize, to) - lineIndex - 1;
      formats.retain(endIndex - startIndex, attributes);
    }
  });
  applyFormats(transform, formats);
}

/** Consumes the retains of `line` and its newline. Returns `line` itself if they change nothing. */
function formatLine(line: Node, operations: InstanceType<typeof Delta.OpIterator>): Node {
  if (!operations.peek().attributes && operations.peekLength() > line.content.size) {
    operations.next(line.content.size + 1);
    return line;
  }
  const content: Node[] = [];
  for (const node of line.children) {
    for (let offset = 0; offset < node.nodeSize;) {
      const length = Math.min(node.nodeSize - offset, operations.peekLength());
      const marks = changeMarks(node.marks, operations.next(length).attributes);
      content.push((node.isText ? node.cut(offset, offset + length) : node).mark(marks));
      offset += length;
    }
  }
  // A retain may span text and newlines. The node type ignores its inline attributes.
  const formattedLine = schema.nodes.line.create({ ...line.attrs, ...operations.next(1).attributes }, content);
  return formattedLine.eq(line) ? line : formattedLine;
}

function changeMarks(marks: readonly Mark[], attributes: Attributes = {}): readonly Mark[] {
  return Object.entries(attributes).reduce((result, [key, value]) => {
    if (isLineAttribute(key)) return result;
    return value === null ? result.filter(({ type }) => type.name !== key) : createMark(key, value).addToSet(result);
  }, marks);
}
