// What both entry points, browser.ts and node.ts, export.
export type * from "./comments/types.js";
export { Delta, type Attributes, type DeltaLike, type Op } from "./delta/delta.js";
export { repairLineFormats } from "./delta/line-format-repair.js";
export {
  type AttributeScope,
  getAttributeScope,
  isLineAttribute,
  isValidAttribute,
  MAX_DOCUMENT_LENGTH,
  MAX_INSERTED_LENGTH,
  normalizeText,
  OBJECT_CHARACTER,
} from "./delta/schema.js";
export { splitWords } from "./delta/words.js";
export { getInsertedText } from "./document/rejection.js";
export type { DocxConversion, DocxFile, DocxImport, Omission, ReturnedDraft } from "./docx.js";
export { LatticeError } from "./errors.js";
export type * from "./history/types.js";
export { type Block, type Cell, type Row, type Table, visitLines } from "./layout/blocks.js";
export { createId, renewIds } from "./layout/ids.js";
export type { Label } from "./layout/labels.js";
export { Layout, MISSING_REFERENCE_TEXT } from "./layout/layout.js";
export { BOOKMARK_PREFIX, getBookmarkIds, getNoteId, type Line, splitLines } from "./layout/lines.js";
export {
  createList,
  formatList,
  type ListDefinition,
  type ListLevel,
  parseList,
  restartList,
} from "./layout/list-definition.js";
export { formatCount } from "./layout/number-formats.js";
export { insertFootnote, insertNoteBodies, insertReference } from "./layout/object-edits.js";
export * from "./layout/table-edits.js";
export { isEditorRole, isReadOnlyRole } from "./roles.js";
export type * from "./storage/edit-store.js";
export { IndexedDbStore } from "./storage/indexed-db-store.js";
export { listSuggestions, type Suggestion } from "./suggestions/listing.js";
export {
  findWordAuthorName,
  isSuggestedDeletion,
  isSuggestionKey,
  listSuggestionMarks,
  type SuggestionMark,
} from "./suggestions/marks.js";
export { type TrackedEdit, trackEdit } from "./suggestions/tracking.js";
export type * from "./types.js";
