import { isReadOnlyRole } from "@lattice-docs/client";
import { CircleAlert, CircleCheck, CloudOff, Eye, Lock, RefreshCw } from "lucide";
import type { EditorContext } from "./context.js";
import { createElement, createIcon } from "./dom.js";

const STATUS_DISPLAYS = {
  saved: { icon: CircleCheck, label: "Saved" },
  saving: { icon: RefreshCw, label: "Saving…" },
  offline: { icon: CloudOff, label: "Offline" },
  unsaved: { icon: CloudOff, label: "Offline, changes not yet saved" },
  error: { icon: CircleAlert, label: "Stopped" },
  readOnly: { icon: Eye, label: "Read-only" },
  deferred: { icon: CircleAlert, label: "Read-only, changes not saved" },
  frozen: { icon: Lock, label: "Frozen for signing" },
};

type DisplayedStatus = keyof typeof STATUS_DISPLAYS;

export function createSaveStatus({ liveDocument, binding }: EditorContext): HTMLElement {
  const element = createElement("span", { className: "save-status", role: "status" });
  const getDisplayedStatus = (): DisplayedStatus => {
    const { status, role, frozenSeq } = liveDocument;
    if (status === "offline" && (liveDocument.isRecovering || liveDocument.getPendingEdits().length > 0))
      return "unsaved";
    if (status === "saving" && isReadOnlyRole(role) && liveDocument.isRecovering) return "deferred";
    if (status === "saved" && frozenSeq !== null) return "frozen";
    return status === "saved" && isReadOnlyRole(role) ? "readOnly" : status;
  };
  const updateStatus = () => {
    const status = getDisplayedStatus();
    const previousStatus = element.dataset.status;
    if (status === previousStatus) return;
    // A screen reader would otherwise announce "Saving… Saved" after each keystroke.
    const isRoutine = [status, previousStatus].every((value) => value === "saved" || value === "saving");
    element.ariaLive = isRoutine ? "off" : "polite";
    element.dataset.status = status;
    element.replaceChildren(createIcon(STATUS_DISPLAYS[status].icon), STATUS_DISPLAYS[status].label);
  };
  liveDocument.on("status", updateStatus);
  liveDocument.on("frozen", updateStatus);
  liveDocument.on("recovery", updateStatus);
  binding.onUpdate(updateStatus);
  window.addEventListener("beforeunload", (event) => {
    if (liveDocument.getPendingEdits().length > 0) event.preventDefault();
  });
  updateStatus();
  return element;
}
