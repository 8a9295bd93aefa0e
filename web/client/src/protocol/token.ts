/** Returns the unverified claims of a JWT, or none if `token` is not one. */
export function readTokenClaims(token: string): { sub?: string; side?: string } {
  try {
    const binary = atob(token.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/"));
    const bytes = Uint8Array.from(binary, (character) => character.charCodeAt(0));
    return { ...(JSON.parse(new TextDecoder().decode(bytes)) as object) };
  } catch {
    return {};
  }
}
