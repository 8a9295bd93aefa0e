import type { LatticeDocument } from "@lattice-docs/client";
import { getParticipantName } from "../presence/participant-color.js";

export function getUserName(liveDocument: LatticeDocument, user: string): string {
  if (user === liveDocument.user) return "You";
  const participant = liveDocument.getParticipants().find((candidate) => candidate.user === user);
  return participant === undefined ? user : getParticipantName(participant);
}

/** Describes a conflict whose wordings are unknown. */
export function describeUsers(liveDocument: LatticeDocument, users: readonly string[]): string {
  const ownFirst = users.toSorted(
    (left, right) => Number(right === liveDocument.user) - Number(left === liveDocument.user),
  );
  const names = new Intl.ListFormat("en").format(ownFirst.map((user) => getUserName(liveDocument, user)));
  return `${names} changed this at the same time`;
}
