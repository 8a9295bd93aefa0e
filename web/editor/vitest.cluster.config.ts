import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    dir: "test/cluster",
    globalSetup: "test/support/global-setup.ts",
    // The files share one cluster, and one of them kills its nodes.
    fileParallelism: false,
    testTimeout: 120_000,
    hookTimeout: 60_000,
  },
});
