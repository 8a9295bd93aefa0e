import type { Participant } from "@lattice-docs/client";
import { convertIndexToPosition } from "../binding/conversion.js";
import { findLineElement } from "../binding/line-view-plugin.js";
import { getParticipantColor, getParticipantName } from "../presence/participant-color.js";
import type { EditorContext } from "./context.js";
import { createElement, throttleCalls } from "./dom.js";

const MAX_AVATARS = 4;
const UPDATE_DELAY_MILLIS = 250;

function createAvatar(participant: Participant): HTMLElement {
  const initials = getParticipantName(participant)
    .split(/[\s._-]+/, 2)
    .map(([initial = ""]) => initial.toUpperCase());
  const avatar = createElement("span", { className: "avatar", ariaHidden: "true" }, ...initials);
  avatar.style.backgroundColor = getParticipantColor(participant);
  return avatar;
}

/** Shows who is here, and opens a list from which the user can scroll to each participant. */
export function createParticipantList({ liveDocument, binding }: EditorContext): HTMLElement {
  const list = createElement("div", { className: "participant-list", popover: "auto" });
  const button = createElement("button", { type: "button", className: "participants", popoverTargetElement: list });

  const scrollToParticipant = (clientId: string) => {
    list.hidePopover();
    const selection = liveDocument.getParticipants().find((candidate) => candidate.clientId === clientId)?.selection;
    if (!selection) return;
    const { view } = binding;
    findLineElement(view, convertIndexToPosition(view.state.doc, selection.head)).scrollIntoView({ block: "center" });
  };
  const createListItem = (participant: Participant) =>
    createElement(
      "button",
      { type: "button", onclick: () => scrollToParticipant(participant.clientId) },
      createAvatar(participant),
      getParticipantName(participant),
    );
  const self = createElement("p");
  /** Items are kept, so that an update takes neither the focus nor a click from one. */
  const itemsByClientId = new Map<string, HTMLElement>();
  const updateList = () => {
    const participants = liveDocument.getParticipants();
    const clientIds = new Set(participants.map(({ clientId }) => clientId));
    self.textContent = `You are ${liveDocument.user} (${liveDocument.role})`;
    for (const [clientId, item] of itemsByClientId) {
      if (clientIds.has(clientId)) continue;
      item.remove();
      itemsByClientId.delete(clientId);
    }
    for (const participant of participants.filter(({ clientId }) => !itemsByClientId.has(clientId))) {
      itemsByClientId.set(participant.clientId, list.appendChild(createListItem(participant)));
    }
  };
  list.append(self);
  list.addEventListener("beforetoggle", updateList);

  const element = createElement("div", {}, button, list);
  const updateParticipants = () => {
    const participants = liveDocument.getParticipants();
    const label = participants.length === 0 ? "Only you" : `${participants.length + 1} here`;
    button.replaceChildren(...participants.slice(0, MAX_AVATARS).map(createAvatar), createElement("span", {}, label));
    if (list.matches(":popover-open")) updateList();
    // Without a connection, nobody's arrival or departure is known.
    element.hidden = liveDocument.status === "offline" || liveDocument.status === "error";
  };
  const scheduleUpdate = throttleCalls(updateParticipants, UPDATE_DELAY_MILLIS);
  liveDocument.on("presence", scheduleUpdate);
  liveDocument.on("status", scheduleUpdate);
  updateParticipants();
  return element;
}
