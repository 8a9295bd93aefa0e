/** Requests that must get their documented error code and change nothing. */
import type { Claims } from "../client/service.js";
import { signToken } from "../client/service.js";
import { Delta } from "../protocol/delta.js";
import { encodeSubmit } from "../protocol/messages.js";
import { getNowMillis } from "../time.js";
import { createHttpClient, holdConnection, recordSentEdit, type Scenario, SCENARIO_USER } from "./scenarios.js";

const VALID_DELTA = new Delta().insert("x");

/** Each is invalid after any transformation: inserts survive concurrent edits, and lengths stay out of bounds. */
const INVALID_DELTAS: [code: string, delta: Delta][] = [
  ["invalid_delta", new Delta().retain(15_000_000).insert("x")],
  ["invalid_delta", new Delta([{ insert: "a" }, { insert: "b" }])],
  ["invalid_delta", new Delta([{ delete: 1 }, { insert: "b" }])],
  ["invalid_delta", new Delta([{ insert: "a" }, { retain: 1 }])],
  ["schema_violation", new Delta().insert("a\u0000")],
  ["schema_violation", new Delta().insert("a\r\n")],
  ["schema_violation", new Delta().insert("a", { color: "red" })],
  ["schema_violation", new Delta().insert("a", { link: "javascript:void(0)" })],
  ["schema_violation", new Delta().insert("a", { block: "h1" })],
  ["schema_violation", new Delta().insert("\n", { bold: true })],
  ["schema_violation", new Delta().insert("\n", { indent: 9 })],
];

const REFUSED_EDITORS: [code: string, claims: Partial<Claims>][] = [
  ["forbidden", { role: "viewer" }],
  ["forbidden", { doc: "another-document" }],
  ["token_expired", { exp: 1_000_000_000 }],
  ["invalid_token", { aud: "another-service" }],
];

/** An invalid edit closes its `clientId`: a later edit is refused, and an earlier one still gets its `seq`. */
export async function submitInvalidEditOverHttp(scenario: Scenario): Promise<void> {
  const { record, random } = scenario;
  const client = createHttpClient(scenario);
  const headSeq = (await client.readDocument(record))?.seq ?? 1;
  const validEdit = recordSentEdit(scenario, { clientSeq: 1, baseSeq: headSeq, delta: VALID_DELTA });
  const baseSeq = (await client.submitEdit(record, validEdit)) ?? headSeq;
  const [code, delta] = random.pickElement(INVALID_DELTAS);
  const invalidEdit = recordSentEdit(scenario, { clientSeq: 2, baseSeq, delta, isForbidden: true });
  // If the first answer is lost, the repetition finds the clientId closed.
  const request = JSON.stringify({ clientId: scenario.clientId, clientSeq: 2, baseSeq, delta });
  await client.sendRequest(record, [code, "client_closed"], "POST", "/edits", request);
  await client.submitEdit(record, { ...invalidEdit, delta: VALID_DELTA }, "client_closed");
  await client.submitEdit(record, validEdit);
}

/** Pipelines a valid, an invalid and a valid edit. Only the first may apply. */
export async function submitInvalidEditOverStream(scenario: Scenario): Promise<void> {
  const { record, random, clientId } = scenario;
  const [code, invalidDelta] = random.pickElement(INVALID_DELTAS);
  await holdConnection(scenario, 1000, {}, (getConnection) => ({
    onReady({ seq: baseSeq }) {
      for (const [index, delta] of [VALID_DELTA, invalidDelta, VALID_DELTA].entries()) {
        recordSentEdit(scenario, { clientSeq: index + 1, baseSeq, delta, isForbidden: index > 0 });
        getConnection().sendMessage(encodeSubmit(index + 1, baseSeq, 0, delta));
      }
    },
    onControl(message) {
      if (message.type !== "REJECTED") {
        return;
      }
      if (message.code !== code && message.code !== "client_closed") {
        record.unexpectedResponses.push(
          `${JSON.stringify(invalidDelta)} got ${JSON.stringify(message)}, expected ${code}`,
        );
      }
      // A failover may have dropped the first edit.
      if (message.lastClientSeq > 0) {
        const { lastClientSeq: clientSeq, lastSeq: seq } = message;
        record.acknowledgements.push({ user: SCENARIO_USER, clientId, clientSeq, seq, at: getNowMillis() });
      }
    },
  }));
}

export async function sendRefusedRequests(scenario: Scenario): Promise<void> {
  const { record, random, clientId } = scenario;
  const client = createHttpClient(scenario);
  const baseSeq = (await client.readDocument(record))?.seq ?? 1;
  const edit = recordSentEdit(scenario, { clientSeq: 1, baseSeq, delta: VALID_DELTA, isForbidden: true });
  const [code, claims] = random.pickElement(REFUSED_EDITORS);
  await createHttpClient(scenario, claims).submitEdit(record, edit, code);
  await client.submitEdit(record, { ...edit, clientSeq: 2 }, "client_seq_gap");
  const futureEdit = JSON.stringify({ clientId, clientSeq: 1, baseSeq: 2 ** 40, delta: VALID_DELTA });
  await client.sendRequest(record, ["future_seq", "client_closed"], "POST", "/edits", futureEdit);
  await client.sendRequest(record, ["malformed_request"], "POST", "/edits", '{"clientId": ');
  await client.sendRequest(record, ["history_forbidden"], "GET", "?seq=1");
  await client.sendRequest(record, ["history_forbidden"], "GET", "/edits");
  await client.sendRequest(record, ["forbidden"], "GET", "/placement");
  await client.sendRequest(record, ["document_exists"], "PUT", "", '{"text": "replaced"}');
}

/** A viewer's edit, and a resume from before the version that the viewer was given. */
export async function exceedViewerPermissions(scenario: Scenario): Promise<void> {
  const { service, record } = scenario;
  const token = signToken(service, { sub: SCENARIO_USER, role: "viewer" });
  let earlyResume: Promise<void> | undefined;
  await holdConnection(scenario, 500, { token, expectedErrorCode: "forbidden" }, (getConnection) => ({
    onReady(point) {
      recordSentEdit(scenario, { clientSeq: 1, baseSeq: point.seq, delta: VALID_DELTA, isForbidden: true });
      getConnection().sendMessage(encodeSubmit(1, point.seq, 0, VALID_DELTA));
      if (point.seq > 1) {
        const options = {
          token,
          resumePoint: { ...point, seq: point.seq - 1 },
          expectedErrorCode: "history_forbidden",
        };
        earlyResume = holdConnection(scenario, 500, options, () => ({
          onReady: () => record.unexpectedResponses.push(`a viewer who was given seq=${point.seq} resumed before it`),
        }));
      }
    },
  }));
  await earlyResume;
}
