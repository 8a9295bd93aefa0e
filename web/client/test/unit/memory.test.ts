import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { expect, it } from "vitest";
import { FakeCluster } from "../support/fake-cluster.js";

const OPEN_COUNT = 100_000;
/** The smallest leaked object takes more than this. */
const MAX_BYTES_PER_OPEN = 16;
/** Only bounds a hang. The opens take over 30 s on a busy machine. */
const TIMEOUT_MILLIS = 300_000;

setFlagsFromString("--expose-gc");
const collectGarbage = runInNewContext("gc") as () => void;

it(
  "returns to its heap size after 100,000 closed or refused opens on one client",
  { timeout: TIMEOUT_MILLIS },
  async () => {
    const cluster = new FakeCluster("a\n");
    cluster.latencyMillis = 0;
    const client = cluster.createClient();
    const measureHeapAfterOpens = async (count: number) => {
      for (let index = 0; index < count; index++) {
        cluster.openError = index % 2 === 0 ? null : { code: "forbidden", isRetryable: false };
        (await client.openDocument("contract").catch(() => null))?.close();
        await yieldToEventLoop();
      }
      collectGarbage();
      return process.memoryUsage().heapUsed;
    };
    const baselineBytes = await measureHeapAfterOpens(5000);
    expect((await measureHeapAfterOpens(OPEN_COUNT)) - baselineBytes).toBeLessThan(OPEN_COUNT * MAX_BYTES_PER_OPEN);
    expect(cluster.snapshotCount).toBe((5000 + OPEN_COUNT) / 2);
  },
);
