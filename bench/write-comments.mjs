// Comments on a document while `lattice bench --document-id ID` types in it. See docs/performance.md.
// Usage: node bench/write-comments.mjs DOCUMENT_URL TOKEN THREAD_COUNT SECONDS. The token needs the claim side.
import { setTimeout as sleep } from "node:timers/promises";

const [documentUrl, token, threadCount, seconds] = process.argv.slice(2);
const TEXT = "We can accept this if the cap in clause 12.3 stays at twelve months of fees.";
const latenciesByName = new Map();

async function sendRequest(name, method, subpath, body) {
  const startMillis = performance.now();
  const headers = { authorization: `Bearer ${token}` };
  const response = await fetch(documentUrl + subpath, { method, headers, body: JSON.stringify(body) });
  const answer = await response.json();
  if (!response.ok) throw new Error(`${method} ${subpath} got status=${response.status}: ${answer.detail}`);
  latenciesByName.set(name, [...(latenciesByName.get(name) ?? []), performance.now() - startMillis]);
  return answer;
}

let version = null;
for (let attempt = 0; version === null; attempt++) {
  version = await sendRequest("read", "GET", "").catch((error) =>
    attempt < 600 ? sleep(100, null) : Promise.reject(error),
  );
}
const text = version.content.ops.map(({ insert }) => insert).join("");
const threadIds = [];
for (let index = 0; index < Number(threadCount); index++) {
  // Both ends are at a space, so that neither splits a surrogate pair.
  const start = text.lastIndexOf(" ", Math.floor(((index + 1) * (text.length - 200)) / Number(threadCount)));
  const thread = { seq: version.seq, start, end: text.indexOf(" ", start + 40), text: TEXT, private: index % 4 === 0 };
  threadIds.push((await sendRequest("new thread", "POST", "/comments", thread)).id);
}
for (let step = 0, endMillis = performance.now() + 1000 * Number(seconds); performance.now() < endMillis; step++) {
  await sendRequest("reply", "POST", `/comments/${threadIds[step % threadIds.length]}/replies`, { text: TEXT });
  if (step % 2 === 0) await sendRequest("list", "GET", "/comments");
  await sleep(500);
}
for (const [name, latencies] of latenciesByName) {
  latencies.sort((left, right) => left - right);
  const [median, max] = [latencies[latencies.length >> 1], latencies.at(-1)].map(Math.round);
  console.log(`${name}: count=${latencies.length}, median=${median} ms, max=${max} ms`);
}
