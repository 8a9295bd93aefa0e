const READ_ONLY_ROLES: readonly string[] = ["viewer", "commenter", "suggester"];

/** Returns whether a token with `role` cannot submit edits. */
export function isReadOnlyRole(role: string | undefined): boolean {
  return role !== undefined && READ_ONLY_ROLES.includes(role);
}
