import { LatticeClient, LatticeError } from "@lattice-docs/client";
import { type EditorLink, storeToken } from "./editor-link.js";

const VERIFY_TIMEOUT_MILLIS = 10_000;

/** Unverified. They only decide what the page offers, and the gateway checks every request. */
interface TokenClaims {
  readonly sub?: string;
  readonly doc?: string;
  readonly docPrefix?: string;
  readonly role?: string;
  readonly exp?: number;
}

/** Returns no claims for a token that is not a JWT. */
function decodeClaims(token: string): TokenClaims {
  try {
    const binary = atob(token.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/"));
    const bytes = Uint8Array.from(binary, (character) => character.charCodeAt(0));
    return { ...(JSON.parse(new TextDecoder().decode(bytes)) as TokenClaims) };
  } catch {
    return {};
  }
}

/** The page's token, which a later one for the same user and role can replace without a reload. */
export class AccessToken {
  readonly link: EditorLink;
  /** The gateway's refusal of the current token. A `connectionError` may concern an earlier one. */
  refusal: LatticeError | null = null;
  readonly #gatewayUrls: readonly string[];
  #value: string;

  constructor(link: EditorLink, gatewayUrls: readonly string[]) {
    this.link = link;
    this.#gatewayUrls = gatewayUrls;
    this.#value = link.token;
  }

  get value(): string {
    return this.#value;
  }

  get claims(): TokenClaims {
    return decodeClaims(this.#value);
  }

  /** Returns whether `token` claims to be for the same user and role, and to expire later or to replace a refused one. */
  isRenewal(token: string): boolean {
    const [current, next] = [this.claims, decodeClaims(token)];
    // After a key rotation, the refused token may have the later expiry.
    const isNewer =
      Number(next.exp) > Number(current.exp) || (this.refusal?.code === "invalid_token" && token !== this.#value);
    return next.sub === current.sub && next.role === current.role && isNewer;
  }

  /** Rejects unless the gateway lets `token` read the document. */
  async verifyToken(token: string, signal?: AbortSignal): Promise<void> {
    const client = new LatticeClient({
      urls: this.#gatewayUrls,
      token,
      store: null,
      timeoutMillis: VERIFY_TIMEOUT_MILLIS,
    });
    // This is the smallest response that every role may read.
    await client.getHistory(this.link.documentId).readFreeze({ signal });
  }

  /** Takes `token` only once it is verified, because the gateway's refusal would disconnect the open document. */
  async renewToken(token: string, signal?: AbortSignal): Promise<void> {
    await this.verifyToken(token, signal);
    if (!this.isRenewal(token)) {
      throw new LatticeError(
        "not_a_renewal",
        "That link is for another user or role, or is not newer. Open it in a new tab.",
      );
    }
    this.#value = token;
    this.refusal = null;
    storeToken(token);
  }
}
