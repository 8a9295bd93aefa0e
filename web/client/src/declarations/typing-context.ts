import type { Edit, RangeReader } from "../delta/edit.js";
import { getRunText } from "../delta/runs.js";
import type { Address } from "../protocol/declaration-codec.js";
import type { TypingRun } from "../sync/typing-run.js";
import { AddressReader, listDeletedRanges, type LocatedEdit } from "./addresses.js";

/** A run of typing ends after this long without a keystroke. */
export const TYPING_PAUSE_MILLIS = 2000;

/** Its caret is at `start`, the end of its last key, or at `end`, after what others have inserted there since. */
interface Run {
  start: number;
  end: number;
  readonly seenSeq: number;
  readonly firstKeyMillis: number;
  readonly lastKeyMillis: number;
}

/** What the next key continues: the run of the previous one, and the caret. All indexes are in the local copy. */
export class TypingContext {
  #run: Run | null = null;
  #caretIndex: number | null = null;
  /** The character before the caret that another client has deleted. */
  #lostNeighbor: Address | null = null;

  /** Returns the run that `edit` continues, if any. */
  findRun(edit: Edit, nowMillis: number): Readonly<Run> | undefined {
    const run = this.#run;
    if (run === null || nowMillis - run.lastKeyMillis >= TYPING_PAUSE_MILLIS || !changesText(edit)) return undefined;
    return [run.start, run.end].some((index) => edit.index <= index && index <= edit.index + edit.baseLength)
      ? run
      : undefined;
  }

  /** Returns the character before the caret that was deleted after `seenSeq`, if `edit` is at the caret. */
  findLostNeighbor(edit: Edit, seenSeq: number): Address | undefined {
    const [address, caretIndex] = [this.#lostNeighbor, this.#caretIndex];
    if (address === null || caretIndex === null || address.seq < seenSeq || !isOneHunk(edit)) return undefined;
    return edit.index <= caretIndex && caretIndex <= edit.index + edit.baseLength ? address : undefined;
  }

  /** @param seenSeq null for an edit that starts no run, such as an undo */
  handleLocalEdit(edit: Edit, seenSeq: number | null, nowMillis: number): void {
    if (edit.isEmpty) return;
    const firstKeyMillis = this.findRun(edit, nowMillis)?.firstKeyMillis ?? nowMillis;
    this.#run = this.#lostNeighbor = null;
    if (!changesText(edit)) return;
    const end = edit.index + edit.baseLength + edit.lengthChange;
    this.#caretIndex = end;
    if (seenSeq !== null && isOneHunk(edit))
      this.#run = {
        start: end,
        end,
        seenSeq,
        firstKeyMillis,
        lastKeyMillis: nowMillis,
      };
  }

  moveCaret(index: number): void {
    if (index !== this.#caretIndex) this.#lostNeighbor = null;
    this.#caretIndex = index;
  }

  /**
   * @param readStored reads the version that the entry applies to
   * @param typingRun has followed the entry. Only after own typing does an editor's caret stay before another user's insert
   */
  handleRemoteEdit({ edit, deletedAddresses }: LocatedEdit, readStored: RangeReader, typingRun: TypingRun): void {
    const [run, caretIndex] = [this.#run, this.#caretIndex];
    if (run !== null) {
      run.start = edit.transformPosition(run.start);
      run.end = edit.transformPosition(run.end, false);
    }
    if (caretIndex === null) return;
    this.#caretIndex = edit.transformPosition(caretIndex, typingRun.precedesIndex(edit.transformPosition(caretIndex)));
    if (caretIndex <= edit.index || caretIndex > edit.index + edit.baseLength) return;
    let offset = 0;
    for (const { start, end } of listDeletedRanges(edit)) {
      if (start < caretIndex && caretIndex <= end) {
        const address = new AddressReader(deletedAddresses).readRange(offset + caretIndex - 1 - start, 1)[0]!;
        if (getRunText(readStored(address.index, address.index + 1)) !== "\n") this.#lostNeighbor = address;
      }
      offset += end - start;
    }
  }

  clear(): void {
    this.#run = this.#caretIndex = this.#lostNeighbor = null;
  }
}

function changesText({ insertedLength, deletedLength }: Edit): boolean {
  return insertedLength + deletedLength > 0;
}

/** A key that splits or joins lines may also format the newline after it. */
function isOneHunk(edit: Edit): boolean {
  const retainIndex = edit.ops.findIndex((op) => op.retain !== undefined);
  return retainIndex < 0 ? !edit.isEmpty : retainIndex > 0 && edit.ops.slice(retainIndex).every((op) => op.retain);
}
