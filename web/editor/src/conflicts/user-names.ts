import type { LatticeDocument } from "@lattice-docs/client";
import { getParticipantName } from "../presence/participant-color.js";

export function getUserName(liveDocument: LatticeDocument, user: string): string {
  if (user === liveDocument.user) return "You";
  const participant = liveDocument.getParticipants().find((candidate) => candidate.user === user);
  return participant === undefined ? user : getParticipantName(participant);
}

/** Describes a conflict whose wordings are unknown. */
export function describeUsers(userNames: readonly string[]): string {
  const names = new Intl.ListFormat("en").format(
    userNames.toSorted((left, right) => Number(right === "You") - Number(left === "You")),
  );
  return `${names} changed this at the same time`;
}
