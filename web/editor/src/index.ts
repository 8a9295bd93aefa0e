export * from "./binding/index.js";
export { createClipboardPlugin } from "./clipboard/clipboard-plugin.js";
export { createConflictPlugin } from "./conflicts/conflict-plugin.js";
export { createClauseNumberPlugin } from "./editing/clause-number-plugin.js";
export { computeClauseNumbers } from "./editing/clause-numbers.js";
export { createKeymapPlugins } from "./editing/keymap.js";
export { createLinkClickPlugin } from "./editing/link-click-plugin.js";
export { createRemoteCursorPlugin } from "./presence/remote-cursors.js";
