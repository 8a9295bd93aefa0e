/** Returns the unverified user of a JWT, or undefined if `token` is none. */
export function readTokenUser(token: string): string | undefined {
  try {
    const binary = atob(token.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/"));
    const bytes = Uint8Array.from(binary, (character) => character.charCodeAt(0));
    return (JSON.parse(new TextDecoder().decode(bytes)) as { sub?: string }).sub;
  } catch {
    return undefined;
  }
}
