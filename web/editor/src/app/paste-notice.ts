import { UNKNOWN_FORMATS } from "../clipboard/paste-conversions.js";
import type { NoticeList } from "./notices.js";

/** Returns a function that displays the messages of a paste. One that any plain text gets stays dismissed. */
export function createPasteReporter(notices: NoticeList): (messages: readonly string[]) => void {
  let isPlainTextNoticeDismissed = false;
  return (messages) => {
    const message = messages.join(" ");
    const isPlainTextNotice = message === UNKNOWN_FORMATS.message;
    const onDismiss = () => (isPlainTextNoticeDismissed ||= isPlainTextNotice);
    if (message === "" || (isPlainTextNotice && isPlainTextNoticeDismissed)) notices.hide("paste");
    else notices.show("paste", { title: "Check the paste.", message, onDismiss });
  };
}
