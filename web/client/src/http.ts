import { LatticeError } from "./errors.js";
import { requireArgument, type Settings } from "./settings.js";
import type { RequestOptions } from "./types.js";
import { getBackoffMillis, shuffleItems } from "./util/random.js";

const IDEMPOTENT_METHODS = ["GET", "HEAD", "PUT", "DELETE"];
const RETRYABLE_STATUSES = [429, 502, 503, 504];
/** Longer than an owner failover, so that only a frozen gateway reaches it. */
const ATTEMPT_TIMEOUT_MILLIS = 12_000;

/** Sends an authenticated request. An idempotent one is retried on the other gateways until the client's timeout. */
export async function sendRequest(
  settings: Settings,
  path: string,
  { method = "GET", body, signal, idempotent }: RequestOptions & { signal: AbortSignal },
): Promise<Response> {
  requireArgument(path.startsWith("/"), `path must start with "/", got ${JSON.stringify(path)}`);
  const urls = shuffleItems(settings.urls);
  const deadlineMillis = performance.now() + settings.timeoutMillis;
  const isIdempotent = idempotent ?? IDEMPOTENT_METHODS.includes(method.toUpperCase());
  const json = body === undefined ? undefined : JSON.stringify(body);
  for (let failureCount = 0; ; failureCount++) {
    const url = urls[failureCount % urls.length]! + path;
    const headers = new Headers({ authorization: `Bearer ${await settings.getToken()}` });
    if (json !== undefined) headers.set("content-type", "application/json");
    const timeoutMillis = Math.min(
      deadlineMillis - performance.now(),
      isIdempotent ? ATTEMPT_TIMEOUT_MILLIS : Infinity,
    );
    const result = await fetchWithTimeout(url, { method, headers, body: json }, signal, timeoutMillis);
    if (result instanceof Response && result.ok) return result;

    const error = result instanceof Response ? await readProblem(result) : result;
    const isRetryable = !(result instanceof Response) || RETRYABLE_STATUSES.includes(result.status);
    const retryAfterSeconds = result instanceof Response ? Number(result.headers.get("retry-after")) || 0 : 0;
    const delayMillis = retryAfterSeconds * 1000 + getBackoffMillis(failureCount);
    if (!isIdempotent || !isRetryable || performance.now() + delayMillis >= deadlineMillis) throw error;
    await new Promise((resolve) => setTimeout(resolve, delayMillis));
  }
}

/** `timeoutMillis` bounds the wait for the response headers. Returns network failures, and throws if `signal` aborts. */
async function fetchWithTimeout(
  url: string,
  request: RequestInit,
  signal: AbortSignal,
  timeoutMillis: number,
): Promise<Response | LatticeError> {
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(new Error("timed out")), timeoutMillis);
  try {
    return await fetch(url, { ...request, signal: AbortSignal.any([signal, timeout.signal]) });
  } catch (cause) {
    signal.throwIfAborted();
    // Node.js reports every network failure as "fetch failed", with the reason in `cause`.
    const { message } = ((cause as Error).cause ?? cause) as Error;
    return new LatticeError("unavailable", `The request to ${url} failed: ${message}`, { cause });
  } finally {
    clearTimeout(timer);
  }
}

async function readProblem(response: Response): Promise<LatticeError> {
  // A proxy's error page is not JSON.
  const problem = (await response.json().catch(() => null)) as { code?: string; detail?: string } | null;
  return new LatticeError(
    problem?.code ?? "http_error",
    problem?.detail ?? `${response.url} answered ${response.status}`,
  );
}
