// A large record as patches to the revision in IndexedDB, so that a keystroke's synchronous write is small.
import type { StoredEdits } from "./edit-store.js";
import { applyPatch, createPatch, type Patch } from "./value-patch.js";

const MAX_UNPATCHED_LENGTH = 250_000;
/** The approximate JSON length of a component without its text. */
const OP_LENGTH = 32;

/** The fields that can be large. Their values are never modified. */
type RecordBody = Pick<
  StoredEdits,
  "edits" | "originals" | "heldOriginal" | "declarations" | "baseLines" | "rejections"
>;

interface RevisionPatch {
  /** Absent if `patch` holds the whole body. */
  readonly baseRevision?: number;
  readonly revision?: number;
  readonly patch: Patch;
}

/** A whole record, or one whose body is the result of consecutive patches. */
export type CompactRecord =
  StoredEdits | (Omit<StoredEdits, keyof RecordBody> & { readonly patches: readonly RevisionPatch[] });

/** The patches from the last revision that IndexedDB is known to hold, through any that it may hold, to the latest. */
export class RevisionChain {
  #latest: { readonly revision?: number; readonly body: RecordBody } | null = null;
  #patches: readonly RevisionPatch[] = [];

  /** Call with every revision that is written, to either storage. */
  addRevision(record: StoredEdits): CompactRecord {
    const { edits, originals, heldOriginal, declarations, baseLines, rejections, ...header } = record;
    const body = { edits, originals, heldOriginal, declarations, baseLines, rejections };
    const { revision } = header;
    if (revision === undefined || estimateLength(body) <= MAX_UNPATCHED_LENGTH) {
      this.clear();
      return record;
    }
    const patch = createPatch(this.#latest?.body, body);
    this.#patches = [...this.#patches, { baseRevision: this.#latest?.revision, revision, patch }];
    this.#latest = { revision, body };
    return { ...header, patches: this.#patches };
  }

  /** Call when IndexedDB holds `record`. */
  confirmRevision(record: StoredEdits): void {
    this.#patches = this.#patches.slice(this.#patches.findIndex(({ revision }) => revision === record.revision) + 1);
  }

  clear(): void {
    this.#latest = null;
    this.#patches = [];
  }
}

/** Returns undefined if `record` has patches, and none applies to `storedEdits`. */
export function expandRecord(record: CompactRecord, storedEdits: StoredEdits | undefined): StoredEdits | undefined {
  if (!("patches" in record)) return record;
  const { patches, ...header } = record;
  const firstIndex = patches.findIndex(
    ({ baseRevision }) => baseRevision === undefined || baseRevision === storedEdits?.revision,
  );
  if (firstIndex < 0) return undefined;
  const body = patches.slice(firstIndex).reduce<unknown>((base, { patch }) => applyPatch(base, patch), storedEdits);
  return { ...(body as RecordBody), ...header };
}

function estimateLength({
  edits,
  originals = [],
  heldOriginal,
  declarations = [],
  baseLines = [],
  rejections,
}: RecordBody): number {
  let length = heldOriginal?.length ?? 0;
  for (const declaration of declarations) length += OP_LENGTH * (1 + (declaration?.references?.sources?.length ?? 0));
  for (const bytes of originals) length += bytes.length;
  for (const ops of [...edits, baseLines, ...rejections.flatMap((rejection) => rejection.edits)]) {
    for (const { insert } of ops) length += OP_LENGTH + (typeof insert === "string" ? insert.length : 0);
  }
  return length;
}
