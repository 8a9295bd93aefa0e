import { afterAll, beforeAll, expect, it, onTestFinished } from "vitest";
import { startLocalCluster, type LocalCluster } from "../../../test-support/local-cluster.js";
import { ObservedClient } from "../support/observed-client.js";
import { expectConvergence, RECOVERY_TIMEOUT_MILLIS, startTyping, waitForEdits } from "../support/typists.js";

/** The most clients that share one gateway. */
const COPY_COUNT = 8;

let cluster: LocalCluster;
let token: string;

beforeAll(async () => {
  cluster = await startLocalCluster("--cells", "2", "--gateways", "4");
  token = await cluster.createToken("alice");
});
afterAll(() => cluster.stop());

/** Opens copies that type, and waits until they share one gateway of their document's cell. */
async function startRoutedTyping(id: string) {
  const client = new ObservedClient({ urls: cluster.gatewayUrls, token });
  onTestFinished(() => client.close());
  await client.createDocument(id, "The buyer\nshall pay.\n");
  // A local cluster deals sequencers to its cells in threes, and gateways in turn.
  const cellIndex = Math.floor((Number((await cluster.getOwner(id)).split("-")[1]) - 1) / 3);
  const isInCell = (_: unknown, index: number) => index % 2 === cellIndex;
  const cellUrls = cluster.gatewayUrls.filter(isInCell);
  const documents = [];
  const statuses = new Set<string>();
  while (documents.length < COPY_COUNT) {
    const document = await client.openDocument(id);
    documents.push(document);
    document.on("status", (status) => statuses.add(status));
    // The edit is in flight while a redirect is followed.
    void document.submit({ ops: [{ insert: "x" }] });
  }
  const stopTyping = startTyping(documents);
  await expect
    .poll(() => client.listConnectedGateways())
    .toBeOneOf(cellUrls.map((url) => Array<string>(COPY_COUNT).fill(url)));
  await waitForEdits(documents);
  const cellGatewayIds = cluster
    .getNodes("gateway")
    .filter(isInCell)
    .map((node) => node.id);
  return { client, documents, statuses, stopTyping, cellUrls, cellGatewayIds };
}

it("follows a redirect to the document's gateway without going offline", async () => {
  const { client, documents, statuses, stopTyping } = await startRoutedTyping("redirected");

  await expectConvergence(client, documents, stopTyping());
  expect(documents[0]!.getText().match(/x/g)).toHaveLength(COPY_COUNT);
  expect(statuses).toEqual(new Set(["saving", "saved"]));
});

it.each(["SIGSTOP", "SIGKILL"] as const)("saves through the other cell after %s of its gateways", async (signal) => {
  const { client, documents, stopTyping, cellUrls, cellGatewayIds } = await startRoutedTyping(signal);

  for (const nodeId of cellGatewayIds) cluster.signalNode(nodeId, signal);
  if (signal === "SIGSTOP") onTestFinished(() => resumeGateways(cellGatewayIds));

  await expect
    .poll(() => client.listConnectedGateways().filter((url) => !cellUrls.includes(url)), {
      timeout: RECOVERY_TIMEOUT_MILLIS,
    })
    .toHaveLength(COPY_COUNT);
  await waitForEdits(documents);
  await expectConvergence(client, documents, stopTyping());
});

async function resumeGateways(nodeIds: string[]): Promise<void> {
  for (const nodeId of nodeIds) cluster.signalNode(nodeId, "SIGCONT");
  for (const nodeId of nodeIds) await cluster.waitUntilReady(nodeId);
}
