import { LatticeError } from "@lattice-docs/client";

/** The parameters of the page. They are in the URL's fragment, which browsers never send to a server. */
export interface EditorLink {
  readonly documentId: string;
  readonly token: string;
  /** Empty if the link names none. */
  readonly gatewayUrls: readonly string[];
  /** The origin of the page that opened this one and renews its token. */
  readonly hostOrigin: string | null;
}

export function parseEditorLink(hash: string): EditorLink {
  const parameters = new URLSearchParams(hash.slice(1));
  const getRequired = (name: string) => {
    const value = parameters.get(name);
    if (!value) throw new LatticeError("invalid_link", `The link has no "${name}" parameter`);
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

/** Returns the page's fragment with another value for one parameter. */
export function formatHash(name: "document" | "token", value: string): string {
  const parameters = new URLSearchParams(location.hash.slice(1));
  parameters.set(name, value);
  return `#${parameters.toString()}`;
}

/** Firefox prints the URL as it is after `beforeprint`. The style sheet replaces Chromium's footer. */
export function hideTokenWhilePrinting(): void {
  let token = "";
  const readToken = () => new URLSearchParams(location.hash.slice(1)).get("token") ?? "";
  window.addEventListener("beforeprint", () => {
    token = readToken() || token;
    history.replaceState(null, "", formatHash("token", ""));
  });
  window.addEventListener("afterprint", () =>
    history.replaceState(null, "", formatHash("token", readToken() || token)),
  );
}

export function navigateToDocument(documentId: string): void {
  location.hash = formatHash("document", documentId);
}
