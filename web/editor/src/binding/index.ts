export {
  convertDeltaToNode,
  convertIndexToPosition,
  convertNodeToDelta,
  convertPositionToIndex,
} from "./conversion.js";
export { applyDelta } from "./delta-step.js";
export { type BindingOptions, EditorBinding } from "./editor-binding.js";
export { type LineFormat, schema } from "./schema.js";
export { convertTransformToDelta } from "./transaction-to-delta.js";
