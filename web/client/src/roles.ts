const READ_ONLY_ROLES: readonly string[] = ["viewer", "commenter"];

/** Returns whether a token with `role` cannot submit edits. */
export function isReadOnlyRole(role: string | undefined): boolean {
  return role !== undefined && READ_ONLY_ROLES.includes(role);
}

/** Returns whether a token with `role` can make edits that are no suggestions, create documents and name versions. */
export function isEditorRole(role: string | undefined): boolean {
  return !isReadOnlyRole(role) && role !== "suggester";
}
