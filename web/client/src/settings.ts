import { LatticeError, wrapError } from "./errors.js";
import type { Platform } from "./platform/platform.js";
import type { EditStore } from "./storage/edit-store.js";
import type { ClientOptions } from "./types.js";

const DEFAULT_TIMEOUT_MILLIS = 30_000;
const DOCUMENT_ID = /^[A-Za-z0-9][\w.:-]{0,127}$/;

/** Validated `ClientOptions` with their defaults. */
export interface Settings {
  /** `http:` or `https:` URLs without a trailing slash. */
  readonly urls: readonly string[];
  /** Rejects only with the code `token_unavailable`. */
  getToken(): Promise<string>;
  readonly canRefreshToken: boolean;
  readonly store: EditStore | null;
  readonly timeoutMillis: number;
}

export function parseOptions(options: ClientOptions, platform: Platform): Settings {
  const { urls, token, store = platform.createDefaultStore(), timeoutMillis = DEFAULT_TIMEOUT_MILLIS } = options;
  requireArgument(Array.isArray(urls) && urls.length > 0, "urls must be a non-empty array of gateway URLs");
  requireArgument(typeof token === "function" || isToken(token), "token must be a non-empty string or a function");
  requireArgument(timeoutMillis > 0, `timeoutMillis must be positive, got ${timeoutMillis}`);
  const getToken = async () => {
    try {
      const value = typeof token === "function" ? await token() : token;
      if (isToken(value)) return value;
      throw new TypeError("the result is not a non-empty string");
    } catch (error) {
      throw wrapError(error, "token_unavailable", "The token function failed");
    }
  };
  return { urls: urls.map(parseUrl), getToken, canRefreshToken: typeof token === "function", store, timeoutMillis };
}

export function requireArgument(condition: boolean, message: string): void {
  if (!condition) throw new LatticeError("invalid_argument", message);
}

export function requireDocumentId(id: string): void {
  requireArgument(
    typeof id === "string" && DOCUMENT_ID.test(id),
    `The document ID ${JSON.stringify(id)} must be 1 to 128 letters (A to Z), digits or characters of "_.:-", and start with a letter or digit`,
  );
}

function isToken(value: unknown): boolean {
  return typeof value === "string" && value !== "";
}

function parseUrl(text: string): string {
  requireArgument(
    /^(http|ws)s?:\/\//.test(text) && URL.canParse(text),
    `The gateway URL ${JSON.stringify(text)} must start with http:// or https://`,
  );
  const { origin, pathname } = new URL(text.replace(/^ws/, "http"));
  return origin + pathname.replace(/\/$/, "");
}
