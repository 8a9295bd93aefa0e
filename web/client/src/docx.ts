import type { Delta } from "./delta/delta.js";
import { requireArgument } from "./settings.js";

const DOCX_MEDIA_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml.document";

/** The bytes of a DOCX file, such as a browser's `File` or a Node.js `Buffer`. */
export type DocxFile = Blob | ArrayBuffer | Uint8Array;

/** Something that an import did not keep as the file has it. */
export interface Omission {
  /** Stable, such as "tracked_changes". See docs/lawyers/word-files.md. */
  readonly code: string;
  readonly count: number;
  /** A sentence for the user. */
  readonly message: string;
}

export interface DocxImport {
  readonly id: string;
  readonly seq: number;
  /** Most serious first. */
  readonly omissions: Omission[];
}

export interface DocxConversion {
  readonly content: Delta;
  readonly omissions: Omission[];
}

/** The suggestions that a returned Word file has made. */
export interface ReturnedDraft {
  /** The version that has them. */
  readonly seq: number;
  readonly trackedCount: number;
  readonly untrackedCount: number;
  /** What may differ although no suggestion shows it, most serious first. */
  readonly omissions: Omission[];
}

export function createDocxBody(file: DocxFile): Blob {
  // A Blob would take any other value as text.
  const isBinary = file instanceof Blob || file instanceof ArrayBuffer || ArrayBuffer.isView(file);
  requireArgument(isBinary, `file must be a Blob, an ArrayBuffer or a Uint8Array, got ${typeof file}`);
  return new Blob([file as Blob], { type: DOCX_MEDIA_TYPE });
}
