import { LatticeError } from "@lattice-docs/client";

const TOKEN_STORAGE_KEY = "lattice-token";

/** The parameters of the page. They are in the URL's fragment, which browsers never send to a server. */
export interface EditorLink {
  readonly documentId: string;
  readonly token: string;
  /** Empty if the link names none. */
  readonly gatewayUrls: readonly string[];
  /** The origin of the page that opened or frames this one and renews its token. */
  readonly hostOrigin: string | null;
}

export function parseEditorLink(hash: string): EditorLink {
  const parameters = new URLSearchParams(hash.slice(1));
  const getRequired = (name: string) => {
    const value = parameters.get(name);
    if (!value)
      throw new LatticeError(
        name === "token" ? "missing_token" : "invalid_link",
        `The link has no "${name}" parameter`,
      );
    return value;
  };
  const host = parameters.get("host");
  if (host !== null && !(/^https?:/.test(host) && URL.canParse(host))) {
    throw new LatticeError("invalid_link", `The link's "host" parameter must be an http: or https: origin`);
  }
  return {
    documentId: getRequired("document"),
    token: getRequired("token"),
    gatewayUrls: (parameters.get("gateways") ?? "").split(",").filter((url) => url !== ""),
    hostOrigin: host && new URL(host).origin,
  };
}

/** Returns the page's fragment with another value for one parameter, or without it if `value` is null. */
export function formatHash(name: "document" | "token", value: string | null): string {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (value === null) parameters.delete(name);
  else parameters.set(name, value);
  return `#${parameters.toString()}`;
}

/**
 * Returns the page's fragment with the tab's token, and removes any token from the URL, which browsers print and put on
 * the clipboard with each copy.
 */
export function takeLinkHash(): string {
  const token = new URLSearchParams(location.hash.slice(1)).get("token") || readStoredToken();
  if (token !== null) storeToken(token);
  return formatHash("token", token);
}

/**
 * Keeps `token` for a reload and for a duplicate of this tab. The history entry has it for Back and Forward, and the
 * session storage for a new entry, as when the address is entered again.
 */
export function storeToken(token: string): void {
  history.replaceState({ token }, "", formatHash("token", null));
  accessSessionStorage((storage) => storage.setItem(TOKEN_STORAGE_KEY, token));
}

function readStoredToken(): string | null {
  const state = history.state as { token?: string } | null;
  return state?.token ?? accessSessionStorage((storage) => storage.getItem(TOKEN_STORAGE_KEY));
}

/** Returns null if the user has blocked the site's storage. */
export function accessSessionStorage<Result>(access: (storage: Storage) => Result): Result | null {
  try {
    return access(sessionStorage);
  } catch {
    return null;
  }
}

export function navigateToDocument(documentId: string): void {
  history.pushState(history.state, "", formatHash("document", documentId));
  location.reload();
}
