/** Checks one document's record against the promises that hold without exception. */
import { computeChecksum, computeDigest, Delta, transformThroughPending } from "../protocol/delta.js";
import type { Entry } from "../protocol/messages.js";
import { type DocumentRecord, formatEditId, type SentEdit, type Violation } from "./record.js";

const RULES: Record<string, (record: DocumentRecord) => Iterable<string>> = {
  "log has no gaps": findLogGaps,
  "acknowledged edits are kept": findLostEdits,
  "each edit applies once": findDuplicatedEdits,
  "each client's edits keep their order": findReorderedEdits,
  "only valid, sent edits are logged": findForeignEdits,
  "a repair deletes only a second copy": findWrongRepairs,
  "one entry per number": findConflictingEntries,
  "streams have no gaps or duplicates": findStreamGaps,
  "logged deltas equal the oracle's": findWrongTransformations,
  "every copy is the fold of the log": findWrongVersions,
  "reads and edits are linearizable": findStaleResults,
  "a document is created once": findWrongCreations,
  "concurrent restores exclude each other": findWrongRestores,
  "responses are as documented": (record) => record.unexpectedResponses,
};

export function checkSafety(record: DocumentRecord): Violation[] {
  return Object.entries(RULES).flatMap(([rule, findViolations]) =>
    Array.from(findViolations(record), (detail) => ({ rule, detail: `document=${record.id}: ${detail}` })),
  );
}

function describeEntry(entry: Entry | undefined): string {
  return entry ? `${formatEditId(entry)} time=${entry.time} digest=${computeDigest(entry.delta)}` : "nothing";
}

function groupElements<T, K>(elements: T[], getKey: (element: T) => K): Map<K, T[]> {
  const groups = new Map<K, T[]>();
  for (const element of elements) {
    const key = getKey(element);
    if (groups.get(key)?.push(element) === undefined) {
      groups.set(key, [element]);
    }
  }
  return groups;
}

function getClientKey(edit: { user: string; clientId: string }): string {
  return `${edit.user}/${edit.clientId}`;
}

function* findLogGaps({ log }: DocumentRecord) {
  const index = log.findIndex((entry, entryIndex) => entry.seq !== entryIndex + 1);
  if (index >= 0) {
    yield `entry ${index + 1} has seq=${log[index]!.seq}`;
  }
}

function* findLostEdits({ acknowledgements, log }: DocumentRecord) {
  for (const acknowledgement of acknowledgements) {
    const entry = log[acknowledgement.seq - 1];
    if (!entry || formatEditId(entry) !== formatEditId(acknowledgement)) {
      yield `${formatEditId(acknowledgement)} got seq=${acknowledgement.seq}, where the log has ${describeEntry(entry)}`;
    }
  }
}

function* findDuplicatedEdits({ log }: DocumentRecord) {
  for (const [id, entries] of groupElements(log, formatEditId)) {
    if (entries.length > 1) {
      yield `${id} is logged at seq=${entries.map((entry) => entry.seq).join(",")}`;
    }
  }
}

function* findReorderedEdits({ log }: DocumentRecord) {
  for (const entries of groupElements(log.slice(1), getClientKey).values()) {
    const misplaced = entries.find((entry, index) => entry.clientSeq !== index + 1);
    if (misplaced) {
      yield `${formatEditId(misplaced)} at seq=${misplaced.seq} does not follow its client's previous edit`;
    }
  }
}

function* findForeignEdits({ sentEdits, restores, log }: DocumentRecord) {
  const validEdits = [...sentEdits.filter((edit) => !edit.isForbidden), ...restores.filter(({ seq }) => seq)];
  const validIds = new Set(validEdits.map(formatEditId));
  for (const entry of log.slice(1)) {
    if (!validIds.has(formatEditId(entry)) && !isRepair(entry)) {
      yield `${formatEditId(entry)} at seq=${entry.seq} was rejected or never sent`;
    }
  }
}

function isRepair({ clientId }: { clientId: string }): boolean {
  return clientId.startsWith("repair:");
}

/** The owner may delete the second copy of a text by which two clients have replaced a conflict. */
function* findWrongRepairs({ sentEdits, log }: DocumentRecord) {
  const replacements = sentEdits.filter(({ delta }) => delta.ops.some((op) => op.delete !== undefined));
  const isWrittenTwice = (text: string) => {
    const writers = replacements.filter(({ delta }) => getInsertedText(delta).includes(text));
    return new Set(writers.map(getClientKey)).size >= 2;
  };
  let content = new Delta();
  for (const entry of log.slice(0, log.findLastIndex(isRepair) + 1)) {
    if (isRepair(entry)) {
      const deletedTexts = entry.delta
        .invert(content)
        .ops.flatMap(({ insert }) => (insert as string | undefined) ?? []);
      const onlyDeletes = entry.delta.ops.every((op) => op.insert === undefined && op.attributes === undefined);
      if (!onlyDeletes || !deletedTexts.every(isWrittenTwice)) {
        yield `${formatEditId(entry)} at seq=${entry.seq} is ${JSON.stringify(entry.delta)}, which is not the deletion of a second copy`;
      }
    }
    content = content.compose(entry.delta);
  }
}

function getInsertedText({ ops }: Delta): string {
  return ops.map(({ insert }) => (insert as string | undefined) ?? "").join("");
}

function* findConflictingEntries({ observations, log }: DocumentRecord) {
  for (const { seq, entry } of observations.values()) {
    const [seen, stored] = [describeEntry(entry), describeEntry(log[seq - 1])];
    if (seen !== stored) {
      yield `a client saw ${seen} at seq=${seq}, where the log has ${stored}`;
    }
  }
}

function* findStreamGaps({ streams }: DocumentRecord) {
  for (const { clientId, startSeq, batches } of streams) {
    let expectedSeq = startSeq + 1;
    for (const { firstSeq, entryCount } of batches) {
      if (firstSeq !== expectedSeq) {
        yield `clientId=${clientId} received firstSeq=${firstSeq}, expected ${expectedSeq}`;
      }
      expectedSeq = firstSeq + entryCount;
    }
  }
}

function* findWrongTransformations({ sentEdits, log }: DocumentRecord) {
  const validEdits = sentEdits.filter((edit) => !edit.isForbidden);
  for (const edits of groupElements(validEdits, getClientKey).values()) {
    yield* replayClient(edits, log);
  }
}

/** Replays one client's first transmissions against the log with quill-delta. Stops at the first mismatch. */
function* replayClient(edits: SentEdit[], log: DocumentRecord["log"]) {
  const { user, clientId, baseSeq: firstBaseSeq } = edits[0]!;
  const pendingEdits: { delta: Delta }[] = [];
  let sentCount = 0;
  for (let appliedSeq = firstBaseSeq; appliedSeq < log.length; appliedSeq++) {
    while (edits[sentCount]?.baseSeq === appliedSeq) {
      pendingEdits.push({ delta: edits[sentCount++]!.delta });
    }
    const entry = log[appliedSeq]!;
    if (entry.user !== user || entry.clientId !== clientId) {
      transformThroughPending(entry.delta, pendingEdits);
      continue;
    }
    const expected = pendingEdits.shift()?.delta;
    if (!expected || computeDigest(expected) !== computeDigest(entry.delta)) {
      yield `${formatEditId(entry)} at seq=${entry.seq} is ${JSON.stringify(entry.delta)}, expected ${JSON.stringify(expected)}`;
      return;
    }
  }
}

function* findWrongVersions({ versions, log }: DocumentRecord) {
  const versionsBySeq = groupElements(versions, (version) => version.seq);
  let content = new Delta();
  for (const [index, entry] of log.entries()) {
    content = content.compose(entry.delta);
    const versionsAtSeq = versionsBySeq.get(index + 1);
    if (!versionsAtSeq) {
      continue;
    }
    if (content.ops.some((op) => op.insert === undefined)) {
      yield `an entry up to seq=${entry.seq} is out of bounds`;
      return;
    }
    const [expectedDigest, expectedChecksum] = [computeDigest(content), computeChecksum(content)];
    for (const { source, digest = expectedDigest, checksum = expectedChecksum } of versionsAtSeq) {
      if (digest !== expectedDigest || checksum !== expectedChecksum) {
        yield `${source} at seq=${entry.seq} differs from the fold of the log`;
      }
    }
  }
  for (const { source, seq } of versions.filter((version) => version.seq > log.length)) {
    yield `${source} has seq=${seq}, but the log ends at ${log.length}`;
  }
}

/** Once anybody has seen a number, a later read returns at least that version, and a later edit gets a higher number. */
function* findStaleResults(record: DocumentRecord) {
  const knownCreations = record.creations
    .filter(({ status }) => status !== undefined)
    .map(({ at }) => ({ seq: 1, at }));
  const sightings = [
    ...knownCreations,
    ...record.acknowledgements,
    ...record.observations.values(),
    ...record.versions,
  ];
  sightings.sort((left, right) => left.at - right.at);

  const seqById = new Map(record.log.map((entry) => [formatEditId(entry), entry.seq]));
  const requests = [
    ...record.versions.map(({ source, seq, linearizableAfter }) => ({
      name: source,
      baseSeq: seq,
      startedAt: linearizableAfter ?? -1,
    })),
    ...record.sentEdits.map((edit) => {
      const name = formatEditId(edit);
      return { name, baseSeq: (seqById.get(name) ?? Infinity) - 1, startedAt: edit.sentAt };
    }),
  ].sort((left, right) => left.startedAt - right.startedAt);

  let seenSeq = 0;
  let sightingIndex = 0;
  for (const { name, baseSeq, startedAt } of requests) {
    while ((sightings[sightingIndex]?.at ?? Infinity) < startedAt) {
      seenSeq = Math.max(seenSeq, sightings[sightingIndex++]!.seq);
    }
    if (baseSeq < seenSeq) {
      yield `${name} took effect at version ${baseSeq}, but began at ${startedAt.toFixed()} ms, after seq=${seenSeq} was seen`;
    }
  }
}

function* findWrongRestores({ restores, log }: DocumentRecord) {
  const restoreSeqs = log.filter(({ clientId }) => clientId.startsWith("restore:")).map(({ seq }) => seq);
  for (const restore of restores) {
    const nextSeq = restoreSeqs.find((seq) => seq > restore.baseSeq);
    if (restore.seq === undefined ? nextSeq === undefined : nextSeq !== restore.seq) {
      const outcome = restore.seq === undefined ? "seq_mismatch" : `seq=${restore.seq}`;
      yield `${formatEditId(restore)} got ${outcome}, but the first restore after its baseSeq is ${nextSeq ?? "absent"}`;
    }
  }
}

function* findWrongCreations({ creations, log }: DocumentRecord) {
  const successes = creations.filter(({ status }) => status === 201);
  if (successes.length > 1) {
    yield `${successes.length} requests got 201`;
  }
  const firstEntry = log[0];
  if (!firstEntry) {
    if (creations.some(({ status }) => status !== undefined)) {
      yield "a creation got 201 or 409, but the document does not exist";
    }
    return;
  }
  const candidates = successes.length > 0 ? successes : creations.filter(({ status }) => status === undefined);
  const digest = computeDigest(firstEntry.delta);
  if (!candidates.some(({ user, content }) => user === firstEntry.user && computeDigest(content) === digest)) {
    yield `entry 1 is ${describeEntry(firstEntry)}, which no successful or unanswered creation sent`;
  }
}
