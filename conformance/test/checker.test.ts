import assert from "node:assert/strict";
import { test } from "node:test";
import { DocumentRecord } from "../src/check/record.js";
import { checkSafety } from "../src/check/safety.js";
import { checkTiming, measureConvergenceMillis } from "../src/check/timing.js";
import { computeDigest, Delta } from "../src/protocol/delta.js";

const START_MILLIS = 20_000;

/** Alice pipelines "A" and "B" at the start of "x\n". Bob's concurrent "C" is logged between them, giving "ACBx\n". */
function createCorrectRecord(): DocumentRecord {
  const record = new DocumentRecord("deal");
  const content = new Delta().insert("x\n");
  record.creations.push({ user: "alice", content, status: 201, at: 0 });
  record.log.push({ seq: 1, user: "alice", clientId: "", clientSeq: 0, time: 0, delta: content });
  const edits = [
    { user: "alice", clientSeq: 1, sent: new Delta().insert("A"), logged: new Delta().insert("A") },
    { user: "bob", clientSeq: 1, sent: new Delta().insert("C"), logged: new Delta().retain(1).insert("C") },
    { user: "alice", clientSeq: 2, sent: new Delta().retain(1).insert("B"), logged: new Delta().retain(2).insert("B") },
  ];
  for (const [index, { user, clientSeq, sent, logged }] of edits.entries()) {
    const id = { user, clientId: `${user}-tab`, clientSeq };
    const [seq, at] = [index + 2, START_MILLIS + 10 + index];
    const entry = { ...id, time: 0, delta: logged };
    record.sentEdits.push({ ...id, baseSeq: 1, delta: sent, typedAt: START_MILLIS, sentAt: START_MILLIS });
    record.acknowledgements.push({ ...id, seq, at });
    record.observations.set(String(seq), { seq, entry, at });
    record.log.push({ ...entry, seq });
  }
  const batches = [{ firstSeq: 2, entryCount: 3, at: START_MILLIS + 20 }];
  record.streams.push({ clientId: "reader", startSeq: 1, isTimed: true, openedAt: 0, batches });
  const digest = computeDigest(new Delta().insert("ACBx\n"));
  record.versions.push({ source: "GET", seq: 4, digest, linearizableAfter: START_MILLIS + 30, at: START_MILLIS + 40 });
  return record;
}

/** Rebuilds the log from the entries with these numbers, as a faulty server would store it. */
function rearrangeLog(record: DocumentRecord, seqs: number[]): void {
  record.log = seqs.map((seq, index) => ({ ...record.log[seq - 1]!, seq: index + 1 }));
}

const DEFECTS: [name: string, expectedRule: string, injectDefect: (record: DocumentRecord) => unknown][] = [
  ["a lost edit", "acknowledged edits are kept", (record) => rearrangeLog(record, [1, 2, 3])],
  ["a duplicated edit", "each edit applies once", (record) => rearrangeLog(record, [1, 2, 3, 4, 4])],
  [
    "one client's edits in reverse",
    "each client's edits keep their order",
    (record) => rearrangeLog(record, [1, 4, 3, 2]),
  ],
  ["two clients' edits swapped", "one entry per number", (record) => rearrangeLog(record, [1, 3, 2, 4])],
  ["a gap in the log", "log has no gaps", ({ log }) => log.splice(1, 1)],
  ["a gap in a stream", "streams have no gaps or duplicates", ({ streams }) => streams[0]!.batches[0]!.firstSeq++],
  [
    "a rejected edit in the log",
    "only valid, sent edits are logged",
    ({ sentEdits }) => (sentEdits[1]!.isForbidden = true),
  ],
  [
    "an untransformed edit",
    "logged deltas equal the oracle's",
    ({ log, sentEdits }) => (log[3]!.delta = sentEdits[2]!.delta),
  ],
  ["a diverged copy", "every copy is the fold of the log", ({ versions }) => (versions[0]!.seq = 3)],
  ["a wrong checksum", "every copy is the fold of the log", ({ versions }) => (versions[0]!.checksum = 1)],
  ["a stale read", "reads and edits are linearizable", ({ versions }) => (versions[0]!.seq = 3)],
  [
    "an edit numbered in the past",
    "reads and edits are linearizable",
    ({ sentEdits }) => (sentEdits[1]!.sentAt += 100),
  ],
  ["two successful creations", "a document is created once", ({ creations }) => creations.push(creations[0]!)],
  ["a conflict for the only creator", "a document is created once", ({ creations }) => (creations[0]!.status = 409)],
  [
    "two restores from one version",
    "concurrent restores exclude each other",
    ({ log, restores }) => {
      log.slice(1).forEach((entry) => (entry.clientId = "restore:1:1"));
      restores.push({ ...log[2]!, baseSeq: 1 });
    },
  ],
  [
    "a refused restore without a rival",
    "concurrent restores exclude each other",
    ({ restores }) => restores.push({ user: "bob", clientId: "restore:1:4", clientSeq: 1, baseSeq: 4, seq: undefined }),
  ],
  ["a repair that deletes the only copy", "a repair deletes only a second copy", (record) => appendRepair(record)],
];

function appendRepair({ log }: DocumentRecord): void {
  const id = { user: "bob", clientId: "repair:1", clientSeq: 1 };
  log.push({ ...id, seq: log.length + 1, time: 0, delta: new Delta().delete(1) });
}

await test("accepts the repair of two equal replacements", () => {
  const record = new DocumentRecord("deal");
  const [content, delta] = [new Delta().insert("x\n"), new Delta().insert("A").delete(1)];
  record.creations.push({ user: "alice", content, status: 201, at: 0 });
  record.log.push({ seq: 1, user: "alice", clientId: "", clientSeq: 0, time: 0, delta: content });
  for (const [index, logged] of [delta, new Delta().retain(1).insert("A")].entries()) {
    const id = { user: "bob", clientId: `tab-${index}`, clientSeq: 1 };
    record.sentEdits.push({ ...id, baseSeq: 1, delta, typedAt: START_MILLIS, sentAt: START_MILLIS });
    record.log.push({ ...id, seq: index + 2, time: 0, delta: logged });
  }
  appendRepair(record);
  assert.deepEqual(checkSafety(record), []);
});

await test("accepts a correct record", () => {
  assert.deepEqual(checkSafety(createCorrectRecord()), []);
  assert.deepEqual(checkTiming([createCorrectRecord()], [], 20).violations, []);
});

for (const [name, expectedRule, injectDefect] of DEFECTS) {
  await test(`reports ${name}`, () => {
    const record = createCorrectRecord();
    injectDefect(record);
    const actualRules = checkSafety(record).map(({ rule }) => rule);
    assert.ok(actualRules.includes(expectedRule), `expected "${expectedRule}" among ${JSON.stringify(actualRules)}`);
  });
}

await test("reports each missed time bound", () => {
  const record = createCorrectRecord();
  record.acknowledgements[0]!.at += 10_000;
  record.streams[0]!.batches[0]!.at += 200;
  const actualRules = checkTiming([record], [], 2001).violations.map(({ rule }) => rule);
  assert.deepEqual(actualRules, ["edits wait at most 10 s", "copies match within 2 s", "p99 is under 200 ms"]);
});

await test("reports a delivery after 10 s, also to a client that reconnected", () => {
  const record = createCorrectRecord();
  record.streams[0]!.openedAt = record.streams[0]!.batches[0]!.at = START_MILLIS + 10_001;
  const actualRules = checkTiming([record], [], 0).violations.map(({ rule }) => rule);
  assert.deepEqual(actualRules, ["deliveries take at most 10 s"]);
});

await test("reports an HTTP request that is answered after 10 s outside an outage", () => {
  const record = createCorrectRecord();
  record.answeredRequests.push({ description: "GET deal?seq=2", startedAt: 0, at: 10_001 });
  const fault = { name: "kill", startedAt: 0, removedAt: 1000, endedAt: 2000 };
  assert.deepEqual(checkTiming([record], [{ ...fault, isOutage: true }], 0).violations, []);
  const actualRules = checkTiming([record], [{ ...fault, isOutage: false }], 0).violations.map(({ rule }) => rule);
  assert.deepEqual(actualRules, ["HTTP requests take at most 10 s"]);
});

await test("reports a late or missing delivery to an idle reader", () => {
  const isReported = (delayMillis: number, entryCount: number) => {
    const record = createCorrectRecord();
    record.readerClientIds.push("reader");
    record.streams[0]!.batches = [{ firstSeq: 2, entryCount, at: START_MILLIS + delayMillis }];
    return checkTiming([record], [], 0).violations.some(
      ({ rule }) => rule === "idle readers receive each edit in time",
    );
  };
  assert.deepEqual([isReported(2000, 3), isReported(2100, 3), isReported(20, 2)], [false, true, true]);
});

await test("excuses a wait during an outage, but not during a single failure", () => {
  const record = createCorrectRecord();
  record.acknowledgements[0]!.at += 15_000;
  const fault = {
    name: "kill",
    startedAt: START_MILLIS,
    removedAt: START_MILLIS + 1000,
    endedAt: START_MILLIS + 14_000,
  };
  assert.equal(checkTiming([record], [{ ...fault, isOutage: true }], 0).violations.length, 0);
  assert.equal(checkTiming([record], [{ ...fault, isOutage: false }], 0).violations.length, 1);
});

await test("reports a delivery over 12 s after a fault that left a quorum, however late the nodes were ready", () => {
  const removedAt = START_MILLIS + 1000;
  const isReported = (isOutage: boolean, readyDelayMillis: number, deliveryDelayMillis: number) => {
    const record = createCorrectRecord();
    record.streams[0]!.batches[0]!.at = removedAt + deliveryDelayMillis;
    const faults = [
      { name: "kill", isOutage, startedAt: START_MILLIS, removedAt, endedAt: removedAt + readyDelayMillis },
    ];
    const { violations } = checkTiming([record], faults, measureConvergenceMillis(record, faults));
    return violations.some(({ rule }) => rule === "copies match within 2 s");
  };
  assert.equal(isReported(false, 60_000, 12_000), false);
  assert.equal(isReported(false, 60_000, 12_001), true);
  assert.equal(isReported(false, 3000, 5001), true);
  assert.equal(isReported(true, 60_000, 62_000), false);
  assert.equal(isReported(true, 60_000, 62_001), true);
});

await test("reports slow deliveries from 5 s after a node became slow, and not before", () => {
  const listRules = (delayMillis: number, faultAgeMillis: number, pinnedUrl = "http://healthy") => {
    const record = createCorrectRecord();
    record.sentEdits.forEach(({ clientId }) => record.pinnedRoutes.add(`${clientId}@${pinnedUrl}`));
    const lateRecord = createCorrectRecord();
    record.sentEdits.forEach((edit) => (edit.typedAt = START_MILLIS));
    record.streams[0]!.batches[0]!.at = START_MILLIS + delayMillis;
    lateRecord.sentEdits.forEach((edit) => (edit.typedAt = START_MILLIS + 1000));
    lateRecord.streams[0]!.batches[0]!.at = START_MILLIS + 1010;
    const [startedAt, removedAt] = [START_MILLIS - faultAgeMillis, START_MILLIS + 2000];
    const fault = {
      name: "starve",
      isOutage: false,
      evictionMillis: 5000,
      slowGatewayUrl: "http://slow",
      startedAt,
      removedAt,
      endedAt: removedAt,
    };
    return checkTiming([record, lateRecord], [fault], 0).violations.map(({ rule }) => rule);
  };
  assert.deepEqual(listRules(199, 5000), []);
  assert.deepEqual(listRules(900, 4999), []);
  assert.deepEqual(listRules(900, 5000, "http://slow"), []);
  assert.deepEqual(listRules(200, 5000), ["p99 is under 200 ms from 5 s after a node becomes slow"]);
});
