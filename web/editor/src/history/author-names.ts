import type { DocumentHistory, Redline } from "@lattice-docs/client";

/**
 * Returns a function that gives a user's display name, with the ID if another author has that name too. Where the names
 * cannot be read, as without the history permission, it gives the ID.
 */
export async function readNameLookup(history: DocumentHistory): Promise<(user: string) => string> {
  const names = await history.readAuthorNames().catch(() => new Map<string, string>());
  const userCounts = new Map<string, number>();
  for (const name of names.values()) userCounts.set(name, (userCounts.get(name) ?? 0) + 1);
  return (user) => {
    const name = names.get(user);
    if (name === undefined) return user;
    return userCounts.get(name) === 1 ? name : `${name} (${user})`;
  };
}

/** Like `readRedline`, with display names instead of users. */
export async function readNamedRedline(history: DocumentHistory, from: number, to?: number): Promise<Redline> {
  const redline = await history.readRedline(from, to);
  const getName = await readNameLookup(history);
  const passages = redline.passages.map(({ user, formatUsers, ...passage }) => ({
    ...passage,
    user: user && getName(user),
    formatUsers:
      formatUsers && Object.fromEntries(Object.entries(formatUsers).map(([key, author]) => [key, getName(author)])),
  }));
  return { ...redline, passages };
}
