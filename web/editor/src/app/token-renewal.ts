import { isReadOnlyRole, type LatticeError } from "@lattice-docs/client";
import type { AccessToken } from "./access-token.js";
import type { EditorContext } from "./context.js";
import { createField, showDialog } from "./dialog.js";
import { createButton, createElement } from "./dom.js";
import { parseEditorLink } from "./editor-link.js";
import { describeError } from "./error-messages.js";
import type { Notice } from "./notices.js";
import { connectHostPage, connectOtherTabs } from "./token-sources.js";

/** The clock is polled, because a timeout does not count the time that a laptop sleeps. */
const CHECK_INTERVAL_MILLIS = 1000;
const REQUEST_INTERVAL_MILLIS = 5000;
/** Enough to obtain a new link from a person. */
const USER_MARGIN_MILLIS = 600_000;
/** The host page is asked this long before the expiry, and the user is warned when half of it has passed. */
const HOST_MARGIN_MILLIS = 90_000;
const REFUSAL_CODES = ["token_expired", "invalid_token"];

type TokenState = "valid" | "expiring" | "expired";

/** Warns before the token expires, and obtains a new one. An expired token leaves the page editable, as if offline. */
export class TokenRenewal {
  readonly #context: EditorContext;
  readonly #token: AccessToken;
  /** How far this computer's clock is ahead of the gateway's. */
  readonly #clockOffsetMillis: number;
  readonly #askHostPage: (() => void) | null;
  readonly #askOtherTabs: () => void;
  #state: TokenState = "valid";
  #requestedAtMillis = -Infinity;
  /** The last `connectionError` that made the page verify its token. */
  #verifiedError: LatticeError | null = null;
  /** The token of a new link that could not be verified for lack of a connection. */
  #unverifiedToken: string | null = null;

  constructor(context: EditorContext, token: AccessToken) {
    const { liveDocument } = context;
    this.#context = context;
    this.#token = token;
    this.#clockOffsetMillis = liveDocument.tokenExpiresAtMillis - token.claims.exp! * 1000;
    const offerToken = (value: string) => {
      // The next request repeats an offer that fails now.
      if (this.#needsRenewal() && token.isRenewal(value)) this.#renewToken(value).catch(() => undefined);
    };
    this.#askHostPage = connectHostPage(token.link, offerToken);
    this.#askOtherTabs = connectOtherTabs(liveDocument.user, liveDocument.id, () => token.value, offerToken);
    setInterval(() => this.#checkToken(), CHECK_INTERVAL_MILLIS);
    this.#checkToken();
  }

  /** Takes the token of a link that replaces this page's, and returns true, if that is all that it changes. */
  tryFollowingLink(hash: string): boolean {
    const parameters = new URLSearchParams(hash.slice(1));
    const [documentId, token] = [parameters.get("document"), parameters.get("token") ?? ""];
    const { liveDocument } = this.#context;
    if (documentId !== liveDocument.id || liveDocument.error !== null || !this.#token.isRenewal(token)) return false;
    this.#followToken(token);
    return true;
  }

  #followToken(token: string): void {
    this.#unverifiedToken = null;
    this.#renewToken(token).catch((error: unknown) => {
      if ((error as LatticeError).code === "unavailable") this.#unverifiedToken = token;
      this.#context.notices.show("link", { title: "The new link was not accepted.", message: describeError(error) });
    });
  }

  #getExpiryMillis(): number {
    return this.#token.claims.exp! * 1000 + this.#clockOffsetMillis;
  }

  #isRefused(): boolean {
    return this.#token.refusal !== null;
  }

  #verifyRefusal(): void {
    const { connectionError } = this.#context.liveDocument;
    if (!connectionError || !REFUSAL_CODES.includes(connectionError.code)) return;
    if (connectionError === this.#verifiedError || connectionError.code === this.#token.refusal?.code) return;
    this.#verifiedError = connectionError;
    const { value } = this.#token;
    this.#token.verifyToken(value).catch((cause: unknown) => {
      const error = cause as LatticeError;
      if (REFUSAL_CODES.includes(error.code) && value === this.#token.value) this.#token.refusal = error;
    });
  }

  #needsRenewal(): boolean {
    const marginMillis = this.#askHostPage ? HOST_MARGIN_MILLIS : USER_MARGIN_MILLIS;
    return this.#isRefused() || this.#getExpiryMillis() - Date.now() < marginMillis;
  }

  async #renewToken(value: string, signal?: AbortSignal): Promise<void> {
    const { liveDocument, notices } = this.#context;
    await this.#token.renewToken(value, signal);
    notices.hide("link");
    this.#unverifiedToken = null;
    liveDocument.reconnect();
    this.#state = "valid";
    notices.hide("token");
    this.#checkToken();
  }

  #checkToken(): void {
    const { liveDocument, notices } = this.#context;
    if (liveDocument.error !== null) {
      notices.hide("token");
      return;
    }
    if (this.#unverifiedToken !== null) this.#followToken(this.#unverifiedToken);
    if (liveDocument.connectionError === null) this.#token.refusal = null;
    this.#verifyRefusal();
    // Retries with an expired token cannot succeed. Another gateway may know the key of an invalid one.
    if (this.#token.refusal?.code === "token_expired") liveDocument.disconnect();
    if (this.#needsRenewal() && performance.now() - this.#requestedAtMillis >= REQUEST_INTERVAL_MILLIS) {
      this.#requestedAtMillis = performance.now();
      this.#askHostPage?.();
      this.#askOtherTabs();
    }
    const state = this.#computeState();
    if (state === this.#state) return;
    this.#state = state;
    if (state === "valid") notices.hide("token");
    else notices.show("token", this.#createNotice(state));
  }

  #computeState(): TokenState {
    const remainingMillis = this.#getExpiryMillis() - Date.now();
    if (this.#isRefused() || remainingMillis <= 0) return "expired";
    return remainingMillis < (this.#askHostPage ? HOST_MARGIN_MILLIS / 2 : USER_MARGIN_MILLIS) ? "expiring" : "valid";
  }

  #createNotice(state: TokenState): Notice {
    const action = createButton("Enter a new link…", () => this.#showLinkDialog());
    if (state === "expiring") {
      const time = new Date(this.#getExpiryMillis()).toLocaleTimeString([], { timeStyle: "short" });
      return { title: `Your link expires at ${time}.`, message: "Get a new one to stay connected.", action };
    }
    const message = isReadOnlyRole(this.#context.liveDocument.role)
      ? "Get a new one to see further changes."
      : "You can keep typing. Your changes stay in this browser, and are saved when you open a new link.";
    return { title: "Your link has expired.", message, action, isDismissible: false };
  }

  #showLinkDialog(): void {
    const input = createElement("input", { required: true, autocomplete: "off" });
    const run = (signal: AbortSignal) =>
      this.#renewToken(parseEditorLink(input.value.trim().replace(/^[^#]*/, "")).token, signal);
    showDialog({
      title: "Continue with a new link",
      content: [createField("Link", input)],
      submit: { label: "Continue", run },
      onClose: () => this.#context.binding.view.focus(),
    });
  }
}
