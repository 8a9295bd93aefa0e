import { defineConfig } from "vitest/config";

const FAILOVER_TESTS = "test/cluster/*failover.test.ts";
const TIMEOUTS = { testTimeout: 120_000, hookTimeout: 60_000 };

export default defineConfig({
  test: {
    globalSetup: "test/support/global-setup.ts",
    projects: [
      {
        test: {
          ...TIMEOUTS,
          name: "editing",
          include: ["test/cluster/*.test.ts"],
          exclude: [FAILOVER_TESTS],
          // Each worker drives a browser, whose processes use several cores.
          maxWorkers: "50%",
        },
      },
      { test: { ...TIMEOUTS, name: "regressions", include: ["test/regressions/*.test.ts"], maxWorkers: "50%" } },
      // All files share one cluster, so those that kill its nodes run in turn, after the others.
      {
        test: {
          ...TIMEOUTS,
          name: "failover",
          include: [FAILOVER_TESTS],
          fileParallelism: false,
          sequence: { groupOrder: 1 },
        },
      },
    ],
  },
});
