import { describeFetchFailure, LatticeError, wrapError } from "./errors.js";
import type { Runtime } from "./platform/runtime.js";
import { requireArgument, type Settings } from "./settings.js";
import type { RequestOptions } from "./types.js";
import { Deferred } from "./util/deferred.js";
import { createRandomId, getBackoffMillis, shuffleItems } from "./util/random.js";
import { Timer } from "./util/timer.js";

const IDEMPOTENT_METHODS = ["GET", "HEAD", "PUT", "DELETE"];
const RETRYABLE_STATUSES = [429, 502, 503, 504];
/** Refusals that depend on the token, the load or the route, so that another attempt of the request may have passed. */
const ATTEMPT_SPECIFIC_STATUSES = [401, 403, 408, 429];
/** Longer than an owner failover, so that only a frozen gateway reaches it. */
const ATTEMPT_TIMEOUT_MILLIS = 12_000;
/** On a link with a long round trip every attempt times out, so the timeout doubles after this many. */
const TIMEOUTS_PER_DOUBLING = 3;
const PROBE_INTERVAL_MILLIS = 2000;
/** The slowest supported link. */
const MIN_BYTES_PER_MILLISECOND = 3;
/** The transfers of failed attempts extend the client's timeout by at most this. */
const MAX_TIMEOUT_EXTENSION_MILLIS = 120_000;
const IDEMPOTENCY_KEY_LENGTH = 22;
const UNKNOWN_OUTCOME_MESSAGE = "An earlier attempt may have taken effect, and the last one was refused";

/** `fetch` reports no progress of an upload. For `maxMillis`, an answer from `probeUrl` counts as progress instead. */
interface SlowUpload {
  readonly probeUrl: string;
  readonly maxMillis: number;
  readonly handleEnd?: () => void;
}

/** The outcome of one attempt: a complete response or a network failure, and for how long its body made progress. */
interface Attempt {
  readonly result: Response | LatticeError;
  readonly transferMillis: number;
  readonly isFromApi?: boolean;
  readonly hasTimedOut?: boolean;
}

type AttemptSender = (signal: AbortSignal, slowUpload: SlowUpload | null) => Promise<Attempt>;

/**
 * Sends an authenticated request and receives the whole response. An idempotent one is retried on the other gateways
 * until the client's timeout, which does not run while a body makes progress.
 */
export async function sendRequest(
  runtime: Runtime,
  settings: Settings,
  path: string,
  { method = "GET", body, signal, idempotent }: RequestOptions & { signal: AbortSignal },
): Promise<Response> {
  requireArgument(path.startsWith("/"), `path must start with "/", got ${JSON.stringify(path)}`);
  const urls = shuffleItems(runtime, settings.urls);
  let deadlineMillis = runtime.getTimeMillis() + settings.timeoutMillis;
  const isIdempotent = idempotent ?? IDEMPOTENT_METHODS.includes(method.toUpperCase());
  const payload =
    body instanceof Blob
      ? new Uint8Array(await body.arrayBuffer())
      : body === undefined
        ? undefined
        : new TextEncoder().encode(JSON.stringify(body));
  const uploadMillis = (payload?.length ?? 0) / MIN_BYTES_PER_MILLISECOND;
  let maxDeadlineMillis = deadlineMillis + MAX_TIMEOUT_EXTENSION_MILLIS;
  const idempotencyKey = /^(GET|HEAD)$/i.test(method) ? null : createRandomId(runtime, IDEMPOTENCY_KEY_LENGTH);
  let isOutcomeUnknown = false;
  // A slow upload can outlast both the timeout and its token, and gets one more attempt.
  let hasRestartedTimeout = false;
  let timeoutCount = 0;
  for (let failureCount = 0; ; failureCount++) {
    const gatewayUrl = urls[failureCount % urls.length]!;
    const url = gatewayUrl + path;
    const headers = await createHeaders(runtime, settings, deadlineMillis - runtime.getTimeMillis(), signal).catch(
      (error: unknown) => {
        throw isOutcomeUnknown && !signal.aborted ? wrapError(error, "unavailable", UNKNOWN_OUTCOME_MESSAGE) : error;
      },
    );
    if (payload !== undefined) headers.set("content-type", body instanceof Blob ? body.type : "application/json");
    if (idempotencyKey !== null) headers.set("idempotency-key", idempotencyKey);
    const timeoutMillis = Math.min(
      deadlineMillis - runtime.getTimeMillis(),
      isIdempotent ? ATTEMPT_TIMEOUT_MILLIS * 2 ** Math.floor(timeoutCount / TIMEOUTS_PER_DOUBLING) : Infinity,
    );
    const sendAttempt: AttemptSender = (attemptSignal, slowUpload) =>
      fetchResponse(runtime, url, { method, headers, body: payload }, attemptSignal, timeoutMillis, slowUpload);
    // Behind a load balancer a probe may reach another gateway, so the first timeout is taken for a frozen one.
    const expectsSlowUpload = payload !== undefined && (!isIdempotent || timeoutCount > 0);
    const slowUpload = expectsSlowUpload ? { probeUrl: `${gatewayUrl}/healthz`, maxMillis: uploadMillis } : null;
    const startMillis = runtime.getTimeMillis();
    const { result, transferMillis, isFromApi, hasTimedOut } = await (isIdempotent && slowUpload
      ? sendHedgedAttempt(runtime, sendAttempt, signal, slowUpload)
      : sendAttempt(signal, slowUpload));
    const wasUploadSlow =
      slowUpload !== null && !hasTimedOut && runtime.getTimeMillis() - startMillis - transferMillis > timeoutMillis;
    if (hasTimedOut) timeoutCount++;
    if (result instanceof Response && result.ok) {
      if (isFromApi || !path.startsWith("/v1/")) return result;
      throw new LatticeError(
        "http_error",
        `${url} answered ${result.status}, but not as a Lattice gateway. The network may require a sign-in`,
      );
    }

    deadlineMillis = Math.min(deadlineMillis + transferMillis, maxDeadlineMillis);
    const error = result instanceof Response ? await readProblem(url, result) : result;
    const renewsToken = error.code === "token_expired" && settings.canRefreshToken && !hasRestartedTimeout;
    if (renewsToken || (wasUploadSlow && !hasRestartedTimeout)) {
      hasRestartedTimeout = true;
      deadlineMillis = runtime.getTimeMillis() + settings.timeoutMillis;
      maxDeadlineMillis = Math.max(maxDeadlineMillis, deadlineMillis);
    }
    const isRetryable = renewsToken || !(result instanceof Response) || RETRYABLE_STATUSES.includes(result.status);
    const retryAfterSeconds = result instanceof Response ? Number(result.headers.get("retry-after")) || 0 : 0;
    const delayMillis = retryAfterSeconds * 1000 + getBackoffMillis(runtime, failureCount);
    if (!isIdempotent || !isRetryable || runtime.getTimeMillis() + delayMillis >= deadlineMillis) {
      if (isOutcomeUnknown && result instanceof Response && ATTEMPT_SPECIFIC_STATUSES.includes(result.status)) {
        throw wrapError(error, "unavailable", UNKNOWN_OUTCOME_MESSAGE);
      }
      throw error;
    }
    isOutcomeUnknown ||= idempotencyKey !== null && !(result instanceof Response && result.status < 500);
    await waitForDelay(runtime, delayMillis, signal);
  }
}

/**
 * Behind a load balancer, an upload to a frozen gateway looks like a slow one. So the request is repeated beside it, at
 * doubling intervals until its response starts, and a definite answer to such a hedged request ends the attempt.
 */
async function sendHedgedAttempt(
  runtime: Runtime,
  sendAttempt: AttemptSender,
  callSignal: AbortSignal,
  slowUpload: SlowUpload,
): Promise<Attempt> {
  const completion = new AbortController();
  const signal = AbortSignal.any([callSignal, completion.signal]);
  const uploadEnd = new AbortController();
  const hedgeSignal = AbortSignal.any([signal, uploadEnd.signal]);
  const sendHedgedRequests = async () => {
    for (let delayMillis = ATTEMPT_TIMEOUT_MILLIS + PROBE_INTERVAL_MILLIS; ; delayMillis *= 2) {
      await waitForDelay(runtime, delayMillis, hedgeSignal);
      const attempt = await sendAttempt(hedgeSignal, null);
      const { result } = attempt;
      if (result instanceof Response && result.status < 500 && !ATTEMPT_SPECIFIC_STATUSES.includes(result.status))
        return attempt;
    }
  };
  // The hedged requests take a part of the link's bandwidth.
  const upload = sendAttempt(signal, {
    ...slowUpload,
    maxMillis: 2 * slowUpload.maxMillis,
    handleEnd: () => uploadEnd.abort(),
  });
  return Promise.race([upload, sendHedgedRequests().catch(() => upload)]).finally(() => completion.abort());
}

async function createHeaders(
  runtime: Runtime,
  settings: Settings,
  timeoutMillis: number,
  signal: AbortSignal,
): Promise<Headers> {
  const token = await waitForResult(runtime, settings.getToken(), timeoutMillis, signal);
  if (token === null) {
    throw new LatticeError(
      "token_unavailable",
      `The token function has not returned within timeoutMillis=${settings.timeoutMillis}`,
    );
  }
  try {
    return new Headers({ authorization: `Bearer ${token}` });
  } catch {
    throw new LatticeError("invalid_token", "The token has a character that an HTTP header cannot hold");
  }
}

/** Resolves with null after `timeoutMillis`, and throws as soon as `signal` aborts. */
async function waitForResult<Result>(
  runtime: Runtime,
  promise: Promise<Result>,
  timeoutMillis: number,
  signal: AbortSignal,
): Promise<Result | null> {
  const interruption = new Deferred<null>();
  const interruptWait = () => interruption.resolve(null);
  const timer = new Timer(runtime, interruptWait);
  timer.setDelay(signal.aborted ? 0 : timeoutMillis);
  signal.addEventListener("abort", interruptWait);
  return Promise.race([promise, interruption.promise]).finally(() => {
    timer.cancel();
    signal.removeEventListener("abort", interruptWait);
    throwIfAborted(signal);
  });
}

function throwIfAborted({ aborted, reason }: { aborted: boolean; reason: unknown }): void {
  if (aborted) throw reason instanceof LatticeError ? reason : wrapError(reason, "aborted", "The call was aborted");
}

/** Calls `onAnswer` for each answer of the gateway, until `signal` aborts. */
async function probeGateway(
  runtime: Runtime,
  { probeUrl, maxMillis }: SlowUpload,
  signal: AbortSignal,
  onAnswer: () => void,
): Promise<void> {
  const endMillis = runtime.getTimeMillis() + maxMillis;
  while (runtime.getTimeMillis() + PROBE_INTERVAL_MILLIS < endMillis) {
    await waitForDelay(runtime, PROBE_INTERVAL_MILLIS, signal);
    const response = await fetch(probeUrl, {
      method: "HEAD",
      mode: "no-cors",
      cache: "no-store",
      signal: AbortSignal.any([signal]),
    }).catch(() => null);
    if (response !== null && !signal.aborted) onAnswer();
  }
}

function waitForDelay(runtime: Runtime, delayMillis: number, signal: AbortSignal): Promise<null> {
  return waitForResult(runtime, new Promise<never>(() => undefined), delayMillis, signal);
}

/** `timeoutMillis` bounds the wait for the headers, and for each part of the body. Throws if `signal` aborts. */
async function fetchResponse(
  runtime: Runtime,
  url: string,
  request: RequestInit,
  signal: AbortSignal,
  timeoutMillis: number,
  slowUpload: SlowUpload | null,
): Promise<Attempt> {
  const timeout = new AbortController();
  const timer = new Timer(runtime, () => timeout.abort(new Error("timed out")));
  timer.setDelay(timeoutMillis);
  const uploadEnd = new AbortController();
  if (slowUpload)
    probeGateway(runtime, slowUpload, uploadEnd.signal, () => timer.setDelay(timeoutMillis)).catch(() => undefined);
  let transferMillis = 0;
  try {
    const response = await fetch(url, { ...request, signal: AbortSignal.any([signal, timeout.signal]) }).finally(() =>
      uploadEnd.abort(),
    );
    slowUpload?.handleEnd?.();
    const startMillis = runtime.getTimeMillis();
    const reader = response.body?.getReader();
    const parts: Uint8Array<ArrayBuffer>[] = [];
    while (reader !== undefined) {
      timer.setDelay(timeoutMillis);
      const { done, value } = await reader.read();
      if (done) break;
      parts.push(value);
      transferMillis = runtime.getTimeMillis() - startMillis;
    }
    const result = new Response(parts.length > 0 ? new Blob(parts) : null, response);
    return { result, transferMillis, isFromApi: isApiResponse(response) };
  } catch (cause) {
    throwIfAborted(signal);
    const message = describeFetchFailure(cause);
    const result = new LatticeError("unavailable", `The request to ${url} failed: ${message}`, { cause });
    return { result, transferMillis, hasTimedOut: timeout.signal.aborted };
  } finally {
    timer.cancel();
  }
}

/** A captive portal or a proxy's sign-in page also answers 200. The API's responses are JSON or attachments. */
function isApiResponse({ headers, type, redirected }: Response): boolean {
  // A browser hides Content-Disposition across origins, but there the server has had to allow this page's token.
  if (type === "cors" && !redirected) return true;
  return /^application\/json/.test(headers.get("content-type") ?? "") || headers.has("content-disposition");
}

async function readProblem(url: string, response: Response): Promise<LatticeError> {
  // A proxy's error page is not JSON.
  const problem = (await response.json().catch(() => null)) as { code?: string; detail?: string } | null;
  return new LatticeError(problem?.code ?? "http_error", problem?.detail ?? `${url} answered ${response.status}`);
}
