// What both entry points, browser.ts and node.ts, export.
export { Delta, type Attributes, type DeltaLike, type Op } from "./delta/delta.js";
export { repairLineFormats } from "./delta/line-format-repair.js";
export {
  isLineAttribute,
  isValidAttribute,
  MAX_DOCUMENT_LENGTH,
  MAX_INSERTED_LENGTH,
  normalizeText,
} from "./delta/schema.js";
export { splitWords } from "./delta/words.js";
export { getInsertedText } from "./document/rejection.js";
export type { DocxConversion, DocxFile, DocxImport, Omission } from "./docx.js";
export { LatticeError } from "./errors.js";
export type * from "./history/types.js";
export type * from "./storage/edit-store.js";
export { IndexedDbStore } from "./storage/indexed-db-store.js";
export type * from "./types.js";
