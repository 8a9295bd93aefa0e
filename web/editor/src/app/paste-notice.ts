import type { NoticeList } from "./notices.js";

export function reportPaste(notices: NoticeList, messages: readonly string[]): void {
  if (messages.length === 0) notices.hide("paste");
  else notices.show("paste", { title: "The paste differs from its source.", message: messages.join(" ") });
}
