import type { LatticeDocument } from "@lattice-docs/client";
import type { EditorContext } from "../app/context.js";

/** Returns the name of `user` if that user has the document open. */
export function findUserName(liveDocument: LatticeDocument, user: string): string | undefined {
  if (user === liveDocument.user) return "You";
  return liveDocument.getParticipants().find((other) => other.user === user && other.name !== "")?.name;
}

/** The display names of the users of open conflicts, including users who have left. */
export class UserNames {
  readonly #context: EditorContext;
  readonly #onChange: () => void;
  /** A user whose name is being read, or who has none, maps to the ID. */
  readonly #namesByUser = new Map<string, string>();

  constructor(context: EditorContext, onChange: () => void) {
    this.#context = context;
    this.#onChange = onChange;
  }

  /** Returns the ID of a user who has left until the name has been read, and then calls `onChange`. */
  getName(user: string): string {
    const name = findUserName(this.#context.liveDocument, user) ?? this.#namesByUser.get(user);
    this.#namesByUser.set(user, name ?? user);
    if (name === undefined) void this.#readName(user);
    return name ?? user;
  }

  async #readName(user: string): Promise<void> {
    const { client, liveDocument } = this.#context;
    const name = await client
      .getHistory(liveDocument.id)
      .readAuthorNames()
      .then(
        (names) => names.get(user),
        () => undefined,
      );
    if (name === undefined) return;
    this.#namesByUser.set(user, name);
    this.#onChange();
  }
}

/** Describes a conflict whose wordings are unknown. */
export function describeUsers(userNames: readonly string[]): string {
  const names = new Intl.ListFormat("en").format(
    userNames.toSorted((left, right) => Number(right === "You") - Number(left === "You")),
  );
  return `${names} changed this at the same time`;
}
