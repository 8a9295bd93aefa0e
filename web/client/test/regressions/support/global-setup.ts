import type { TestProject } from "vitest/node";
import { startLocalCluster } from "../../../../test-support/local-cluster.js";

declare module "vitest" {
  export interface ProvidedContext {
    clusterDirectory: string;
  }
}

/** Starts the cluster that all scenarios share. None of them injects a fault. */
export default async function startSharedCluster(project: TestProject): Promise<() => Promise<void>> {
  const cluster = await startLocalCluster("--no-sample", "--coordinators", "1");
  project.provide("clusterDirectory", cluster.dataDirectory);
  return () => cluster.stop();
}
