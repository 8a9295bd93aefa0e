// The Lattice adapter for the peer-bench harness. Every client is the SDK with a full copy of its document.
// Options: gateways (default 2); basePort (default 13000); routing ("random", or "document" to give each document's
// clients one gateway, as the in-memory peers have); jitWarmup (the nodes' option).
import { Delta, LatticeClient } from "../../web/client/dist/node.js";
import { createToken, startCluster } from "./cluster.js";

// Undo and presence are off, as they are for the peers.
const OPEN_OPTIONS = { undoDepth: 0, presence: false };

/** Author indexes by user, so that a received entry needs no parsing. */
const authorIndexes = new Map();

export async function startServers({ cores, dataDirectory, logDirectory, options }) {
  const { gateways = "2", basePort = "13000", routing = "random" } = options;
  if (!["random", "document"].includes(routing)) throw new Error(`routing must be random or document, got ${routing}`);
  const { urls, credentials, ...servers } = await startCluster({
    cores,
    dataDirectory,
    logDirectory,
    gateways,
    basePort,
    nodeVariables: {
      LATTICE_JIT_WARMUP: options.jitWarmup,
    },
  });
  return { endpoint: { urls, credentials, routing }, ...servers };
}

function createClient({ urls, credentials, routing }, documentIndex, authorIndex) {
  return new LatticeClient({
    urls: routing === "document" ? [urls[documentIndex % urls.length]] : urls,
    token: createToken(credentials, `${documentIndex}-${authorIndex}`),
  });
}

function getAuthorIndex(user) {
  let authorIndex = authorIndexes.get(user);
  if (authorIndex === undefined) authorIndexes.set(user, (authorIndex = Number(user.split("-")[1])));
  return authorIndex;
}

export async function createDocument({ endpoint, documentIndex, text }) {
  // A document always ends in a newline, which the harness does not see.
  await createClient(endpoint, documentIndex, 0).createDocument(`d${documentIndex}`, `${text}\n`);
}

export async function openClient({ endpoint, documentIndex, authorIndex, onRemoteEdit, onError }) {
  const document = await createClient(endpoint, documentIndex, authorIndex).openDocument(
    `d${documentIndex}`,
    OPEN_OPTIONS,
  );
  const keystrokeCounts = [];
  let cursorIndex = 0;
  let isOfflineExpected = false;

  document.on("error", onError);
  document.on("rejected", onError);
  document.on("status", (status) => {
    if (status === "offline" && !isOfflineExpected) onError(new Error("The connection closed unexpectedly"));
    isOfflineExpected &&= status === "offline";
  });
  // An author deletes only its own characters, so each of its keystrokes inserts or deletes exactly one in the log.
  document.on("change", (change) => {
    cursorIndex = change.transformPosition(cursorIndex);
    const remoteAuthorIndex = getAuthorIndex(change.user);
    while (keystrokeCounts.length <= remoteAuthorIndex) keystrokeCounts.push(0);
    onRemoteEdit(
      remoteAuthorIndex,
      (keystrokeCounts[remoteAuthorIndex] += change.insertedLength + change.deletedLength),
    );
  });

  return {
    moveCursor: (index) => (cursorIndex = Math.min(index, document.getLength() - 1)),
    insertText(text) {
      document.submit(new Delta([{ retain: cursorIndex }, { insert: text }])).catch(onError);
      cursorIndex += text.length;
    },
    // Composed with the waiting insert that it deletes, a backspace would hide both keystrokes from the count above.
    deleteBackward() {
      document.submit(new Delta([{ retain: --cursorIndex }, { delete: 1 }]), { startsEntry: true }).catch(onError);
    },
    getText: () => document.getText(0, document.getLength() - 1),
    hasUnacknowledgedEdits: () => document.getPendingEdits().length > 0,
    async disconnect() {
      isOfflineExpected = true;
      document.disconnect();
    },
    reconnect: () => document.reconnect(),
  };
}
