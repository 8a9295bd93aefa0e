import { AddressReader, createSources } from "../declarations/addresses.js";
import { Delta, type Attributes, type Op } from "../delta/delta.js";
import { Edit, type RangeReader } from "../delta/edit.js";
import { appendFormattedRuns, getRunText } from "../delta/runs.js";
import type { Address, Source } from "../protocol/declaration-codec.js";
import type { Span, Step } from "./span.js";
import { keepCellEnds } from "./table-undo.js";

export interface StepApplication {
  readonly edit: Edit;
  readonly sources: Source[];
  /** Returns the spans after `edit`, in which the step reverts `edit`. `deletedAddresses` are those of all that it deletes. */
  createSpans(deletedAddresses: readonly Address[]): Span[];
}

/** Computes the undo or redo of `step` in O(n), and modifies nothing. `readCopy` reads the local copy. */
export function computeStepApplication(spans: readonly Span[], step: Step, readCopy: RangeReader): StepApplication {
  const result = keepCellEnds(spans, step, readCopy).map((span) => ({ ...span }));
  keepUsedLines(result, step, readCopy);
  const delta = new Delta();
  const sources: Source[][] = [];
  const deletions: { span: Span; runs: Op[]; length: number }[] = [];
  let [index, insertOffset] = [0, 0];
  for (const span of result) {
    const { length, deleted } = span;
    const attributes = swapFormats(span, step);
    if (!span.toggles.includes(step)) {
      delta.retain(length, attributes);
    } else if (deleted === null) {
      delta.delete(length);
      deletions.push({ span, runs: readCopy(index, index + length), length });
    } else {
      const runs: Op[] = [];
      appendFormattedRuns(runs, deleted.runs, attributes);
      for (const run of runs) delta.push(run);
      sources.push(createSources(deleted.addresses, insertOffset, false));
      span.deleted = null;
      insertOffset += span.length = getRunText(runs).length;
    }
    index += length;
  }
  return {
    edit: Edit.fromOps(delta.chop().ops),
    sources: sources.flat(),
    createSpans(deletedAddresses) {
      const reader = new AddressReader(deletedAddresses);
      let offset = 0;
      for (const { span, runs, length } of deletions) {
        Object.assign(span, { length: 0, deleted: { runs, addresses: reader.readRange(offset, length) } });
        offset += length;
      }
      return result;
    },
  };
}

/** Takes each line that `step` added out of the step if it has other text, which would join the adjacent line and its format. */
function keepUsedLines(spans: readonly Span[], step: Step, readCopy: RangeReader): void {
  if (!spans.some(({ addedLine }) => addedLine?.step === step)) return;
  const starts = [0];
  for (const { length } of spans) starts.push(starts.at(-1)! + length);
  const readSpan = (spanIndex: number) => getRunText(readCopy(starts[spanIndex]!, starts[spanIndex + 1]!));
  spans.forEach((span, newlineIndex) => {
    if (span.addedLine?.step !== step || span.deleted !== null) return;
    const direction = span.addedLine.side === "before" ? -1 : 1;
    // The nearest span that has text after the step is applied.
    let spanIndex = newlineIndex + direction;
    const isAbsent = ({ deleted, toggles }: Span) => (deleted === null) === toggles.includes(step);
    while (spanIndex >= 0 && isAbsent(spans[spanIndex]!)) spanIndex += direction;
    if (spanIndex < 0 || spans[spanIndex]!.deleted !== null) return;
    const index = direction < 0 ? starts[spanIndex + 1]! - 1 : starts[spanIndex]!;
    if (getRunText(readCopy(index, index + 1)) === "\n") return;
    span.toggles = span.toggles.filter((other) => other !== step);
    span.addedLine = null;
    // The step may have given the old line's newline the format of the added line.
    for (; direction > 0 && spanIndex < spans.length - 1; spanIndex++) {
      const lineSpan = spans[spanIndex]!;
      const text = isAbsent(lineSpan) ? "" : readSpan(spanIndex);
      if (text === "\n") lineSpan.formats = lineSpan.formats.filter((change) => change.step !== step);
      if (text.includes("\n")) break;
    }
  });
}

/** Returns the attributes that `step` sets on `span`, and records their inverse there. */
function swapFormats(span: Span, step: Step): Attributes | undefined {
  const changes = span.formats.filter((change) => change.step === step);
  if (changes.length === 0) return undefined;
  const next = changes.reduceRight<Attributes>((values, change) => ({ ...values, ...change.next }), {});
  const current = changes.reduce<Attributes>((values, change) => ({ ...values, ...change.current }), {});
  span.formats = [...span.formats.filter((change) => change.step !== step), { step, next: current, current: next }];
  return next;
}
