import { type Attributes, Delta, getAttributeScope, type Op } from "@lattice-docs/client";
import { Fragment, type Node } from "prosemirror-model";
import { Step, StepMap, StepResult, type Transform } from "prosemirror-transform";
import { convertNodeToDelta, getInlineAttributes, getLineAttributes, parseInline, parseLines } from "./conversion.js";
import { filterAttributes } from "./objects.js";
import { createLine, DEFAULT_LINE_FORMAT, parseLineFormat } from "./schema.js";

const TEXT_SCOPES = ["inline", "object", "any"];
const NEWLINE_SCOPES = ["line", "document", "any"];

/**
 * Applies a whole Delta in one pass over the lines. ProseMirror's own steps change one range each, and each takes time
 * and memory linear in the number of lines.
 */
export class DeltaStep extends Step {
  /** The Delta, without the formats that change nothing. */
  readonly edit: Delta;
  readonly #before: Node;
  readonly #after: Node;
  readonly #map: StepMap;

  constructor(doc: Node, delta: Delta) {
    super();
    const rewriter = new LineRewriter(doc);
    for (const operation of delta.ops) rewriter.applyOperation(operation);
    this.#before = doc;
    this.#after = doc.copy(rewriter.takeLines());
    this.#map = new StepMap(rewriter.ranges);
    this.edit = rewriter.edit.chop();
  }

  override apply(doc: Node): StepResult {
    return StepResult.ok(doc === this.#before ? this.#after : new DeltaStep(doc, this.edit).#after);
  }

  override getMap(): StepMap {
    return this.#map;
  }

  override invert(doc: Node): Step {
    return new DeltaStep(this.#after, this.edit.invert(convertNodeToDelta(doc)));
  }

  /** The binding rebases Deltas, never steps. */
  override map(): null {
    return null;
  }

  override toJSON(): unknown {
    return { stepType: "delta", ops: this.edit.ops };
  }
}

/** Adds the step that applies `delta` to `transform.doc`, unless it changes nothing. */
export function applyDelta<T extends Transform>(transform: T, delta: Delta): T {
  const step = new DeltaStep(transform.doc, delta);
  return step.edit.ops.length > 0 ? transform.step(step) : transform;
}

/** Changes the attributes of lines by their index. A null value removes one. */
export function setLineAttributes<T extends Transform>(
  transform: T,
  changesByLine: ReadonlyMap<number, Attributes>,
): T {
  const edit = new Delta();
  transform.doc.children.forEach((line, index) => edit.retain(line.content.size).retain(1, changesByLine.get(index)));
  return applyDelta(transform, edit.chop());
}

/** Builds the lines after an edit. An unchanged line keeps its node, and one with an unchanged format its `attrs`. */
class LineRewriter {
  readonly edit = new Delta();
  /** The arguments of a `StepMap`. */
  readonly ranges: number[] = [];
  readonly #oldLines: readonly Node[];
  readonly #lines: Node[] = [];
  /** The content of the unfinished new line. */
  #content: Node[] = [];
  #lineIndex = 0;
  #offset = 0;
  #position = 1;

  constructor(doc: Node) {
    this.#oldLines = doc.children;
  }

  applyOperation(operation: Op): void {
    if (operation.insert !== undefined) this.#insertText(operation);
    else if (operation.delete !== undefined) this.#deleteText(operation.delete);
    else if (operation.attributes) this.#formatText(operation.retain as number, operation.attributes);
    else {
      this.edit.retain(operation.retain as number);
      this.#retainText(operation.retain as number);
    }
  }

  takeLines(): Fragment {
    const line = this.#oldLines[this.#lineIndex];
    if (line) this.#retainText(line.content.size + 1 - this.#offset);
    return Fragment.fromArray(this.#lines.concat(this.#oldLines.slice(this.#lineIndex)));
  }

  #insertText(operation: Op): void {
    const lines = parseLines([operation], DEFAULT_LINE_FORMAT);
    lines.forEach((line, index) => {
      this.#appendContent(line.content);
      if (index < lines.length - 1) this.#endLine(line);
    });
    this.edit.push(operation);
    this.#addRange(this.#position, 0, (operation.insert as string).length + lines.length - 1);
  }

  #deleteText(length: number): void {
    const from = this.#position;
    this.#consumeText(length, () => {});
    this.edit.delete(length);
    this.#addRange(from, this.#position - from, 0);
  }

  /** A `StepMap` maps a position through only one of the ranges that touch it, so adjacent changes are one range. */
  #addRange(from: number, oldSize: number, newSize: number): void {
    const [lastFrom = -1, lastOldSize = 0, lastNewSize = 0] = this.ranges.slice(-3);
    if (lastFrom + lastOldSize !== from) this.ranges.push(from, oldSize, newSize);
    else this.ranges.splice(-2, 2, lastOldSize + oldSize, lastNewSize + newSize);
  }

  #retainText(length: number): void {
    this.#consumeText(length, (line, from, to, hasNewline) => {
      if (hasNewline && from === 0 && this.#content.length === 0) {
        this.#lines.push(line);
        return;
      }
      this.#appendContent(line.content.cut(from, to));
      if (hasNewline) this.#endLine(line);
    });
  }

  #formatText(length: number, attributes: Attributes): void {
    const retainChanges = (retainedLength: number, current: Attributes, scopes: readonly string[]) => {
      const changes = filterAttributes(
        attributes,
        (key, value) => value !== (current[key] ?? null) && scopes.includes(getAttributeScope(key) ?? ""),
      );
      this.edit.retain(retainedLength, changes);
      return Object.keys(changes).length > 0 ? (Delta.AttributeMap.compose(current, changes) ?? {}) : null;
    };
    this.#consumeText(length, (line, from, to, hasNewline) => {
      for (const node of line.content.cut(from, to).content) {
        const changed = retainChanges(node.nodeSize, getInlineAttributes(node), TEXT_SCOPES);
        for (const part of changed ? parseInline(node.textContent, changed) : [node]) this.#content.push(part);
      }
      if (!hasNewline) return;
      const changed = retainChanges(1, getLineAttributes(line), NEWLINE_SCOPES);
      this.#endLine(changed ? createLine(parseLineFormat(changed)) : line);
    });
  }

  /** Visits the part of each old line within the next `length` code units. */
  #consumeText(length: number, visit: (line: Node, from: number, to: number, hasNewline: boolean) => void): void {
    for (let remaining = length; remaining > 0 && this.#lineIndex < this.#oldLines.length;) {
      const line = this.#oldLines[this.#lineIndex]!;
      const [from, { size }] = [this.#offset, line.content];
      const hasNewline = from + remaining > size;
      const to = hasNewline ? size : from + remaining;
      visit(line, from, to, hasNewline);
      remaining -= to - from + Number(hasNewline);
      this.#position += to - from + (hasNewline ? 2 : 0);
      this.#lineIndex += Number(hasNewline);
      this.#offset = hasNewline ? 0 : to;
    }
  }

  #appendContent({ content }: Fragment): void {
    for (const node of content) this.#content.push(node);
  }

  #endLine(template: Node): void {
    this.#lines.push(template.copy(Fragment.fromArray(this.#content)));
    this.#content = [];
  }
}
