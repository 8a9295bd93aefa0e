/** The parameters of the page. They are in the URL's fragment, which browsers never send to a server. */
export interface EditorLink {
  readonly documentId: string;
  readonly token: string;
  readonly gatewayUrls: readonly string[];
}

export function parseEditorLink({ hash, origin }: Pick<URL, "hash" | "origin">): EditorLink {
  const parameters = new URLSearchParams(hash.slice(1));
  const getRequired = (name: string) => {
    const value = parameters.get(name);
    if (!value) throw new Error(`The link has no "${name}" parameter. Expected ${origin}/#document=ID&token=JWT.`);
    return value;
  };
  const gatewayUrls = (parameters.get("gateways") ?? "").split(",").filter((url) => url !== "");
  return {
    documentId: getRequired("document"),
    token: getRequired("token"),
    gatewayUrls: gatewayUrls.length > 0 ? gatewayUrls : [origin],
  };
}

export function navigateToDocument(documentId: string): void {
  const parameters = new URLSearchParams(location.hash.slice(1));
  parameters.set("document", documentId);
  location.hash = parameters.toString();
}
