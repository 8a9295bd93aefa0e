import type { LatticeDocument } from "@lattice-docs/client";
import type { EditorContext } from "../app/context.js";
import { throttleCalls } from "../app/dom.js";

/** Returns the name of `user` if that user has the document open. */
export function findUserName(liveDocument: LatticeDocument, user: string): string | undefined {
  if (user === liveDocument.user) return "You";
  return liveDocument.getParticipants().find((other) => other.user === user && other.name !== "")?.name;
}

/** Returns the names of the users of the open conflicts and of the freeze, or none if they cannot be read. */
export async function readVisibleNames({ client, liveDocument }: EditorContext): Promise<Map<string, string>> {
  const { authors } = await client
    .requestJson<{ authors: { user: string; name: string }[] }>(`/v1/documents/${liveDocument.id}/names`)
    .catch(() => ({ authors: [] }));
  return new Map(authors.map(({ user, name }) => [user, name]));
}

/** The display names of the users of open conflicts or of suggestions, including users who have left. */
export class UserNames {
  readonly #context: EditorContext;
  readonly #onChange: () => void;
  readonly #requestNames: typeof readVisibleNames;
  /** A user whose name is being read, or who has none, maps to the ID. */
  readonly #namesByUser = new Map<string, string>();
  /** One request serves all users of a conflict. */
  readonly #scheduleRead = throttleCalls(() => void this.#readNames(), 0);

  constructor(context: EditorContext, onChange: () => void, requestNames = readVisibleNames) {
    this.#requestNames = requestNames;
    this.#context = context;
    this.#onChange = onChange;
  }

  /** Returns the ID of a user who has left until the name has been read, and then calls `onChange`. */
  getName(user: string): string {
    const name = findUserName(this.#context.liveDocument, user) ?? this.#namesByUser.get(user);
    this.#namesByUser.set(user, name ?? user);
    if (name === undefined) this.#scheduleRead();
    return name ?? user;
  }

  async #readNames(): Promise<void> {
    for (const [user, name] of await this.#requestNames(this.#context)) this.#namesByUser.set(user, name);
    this.#onChange();
  }
}

/** Describes a conflict whose wordings are unknown. */
export function describeUsers(userNames: readonly string[]): string {
  const names = new Intl.ListFormat("en").format(
    userNames.toSorted((left, right) => Number(right === "You") - Number(left === "You") || left.localeCompare(right)),
  );
  return `${names} changed this at the same time`;
}
