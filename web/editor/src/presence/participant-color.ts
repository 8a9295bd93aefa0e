import type { Participant } from "@lattice-docs/client";

/** Each has a contrast ratio of at least 4.5 with white text. */
const COLORS = ["#b4451f", "#1f7a5c", "#7446b8", "#1c6fb5", "#b02d6b", "#806400", "#0f7285", "#59701c"];

/** Returns the same color for a participant in every window. */
export function getParticipantColor({ clientId }: Pick<Participant, "clientId">): string {
  let hash = 0;
  for (let index = 0; index < clientId.length; index++) hash = (hash * 31 + clientId.charCodeAt(index)) >>> 0;
  return COLORS[hash % COLORS.length]!;
}

/** A participant that is known only from its edits has no name yet. */
export function getParticipantName({ name, user }: Pick<Participant, "name" | "user">): string {
  return name === "" ? user : name;
}
