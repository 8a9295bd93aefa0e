import { afterEach, beforeEach, describe, expect, it, vi } from "vitest";
import { systemRuntime } from "../../src/platform/runtime.js";
import type { Connection } from "../../src/sync/connection.js";
import { GatewayProbe } from "../../src/sync/gateway-probe.js";

describe("a client that stalls for 300 ms while its ping is under way", () => {
  const connection = { send: () => undefined, roundTripMillis: 0 } as unknown as Connection;
  let probe: GatewayProbe;
  let comparisonCount: number;

  beforeEach(() => {
    vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "Date"] });
    let stalledMillis = 0;
    vi.spyOn(performance, "now").mockImplementation(() => Date.now() + stalledMillis);
    comparisonCount = 0;
    probe = new GatewayProbe(systemRuntime, connection, {
      isTransferring: () => false,
      handleComparisonStart: () => comparisonCount++,
      handleComparisonEnd: () => undefined,
      handleFasterGateway: () => undefined,
    });
    probe.handleSlowEdit();
    stalledMillis = 300;
    vi.advanceTimersByTime(100);
  });

  afterEach(() => {
    vi.restoreAllMocks();
    vi.useRealTimers();
  });

  it("opens no second connection if the answer is waiting", () => {
    probe.handlePong(connection, 1, 0);
    vi.advanceTimersByTime(1000);
    expect(comparisonCount).toBe(0);
  });

  it.each([
    [299, 0],
    [300, 1],
  ])("takes an answer after another %d ms for late %d times", (delayMillis, expectedCount) => {
    vi.advanceTimersByTime(delayMillis);
    probe.handlePong(connection, 1, 0);
    expect(comparisonCount).toBe(expectedCount);
  });
});
