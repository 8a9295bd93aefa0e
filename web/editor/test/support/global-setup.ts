import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestProject } from "vitest/node";
import { startLocalCluster } from "../../../test-support/local-cluster.js";

const USER_ROLES = {
  alice: "editor",
  bob: "editor",
  carol: "editor",
  sam: "suggester",
  victor: "viewer",
  operator: "admin",
} as const;

export type User = keyof typeof USER_ROLES;

declare module "vitest" {
  interface ProvidedContext {
    dataDirectory: string;
    /** Serves an empty page, which may call the gateways and frame the editor. */
    hostOrigin: string;
    tokens: Record<User, string>;
  }
}

/** Starts the cluster of all test files, and issues each user's token once, since that starts a JVM. */
export default async function startSharedCluster(project: TestProject): Promise<() => Promise<void>> {
  const host = createServer((_, response) =>
    response.setHeader("content-type", "text/html").end("<!doctype html><main></main>"),
  );
  await once(host.listen(0, "127.0.0.1").unref(), "listening");
  const hostOrigin = `http://127.0.0.1:${(host.address() as AddressInfo).port}`;
  process.env.LATTICE_ALLOWED_ORIGINS = process.env.LATTICE_FRAME_ANCESTORS = hostOrigin;
  project.provide("hostOrigin", hostOrigin);
  const cluster = await startLocalCluster();
  const tokens = await Promise.all(
    Object.entries(USER_ROLES).map(async ([user, role]) => [user, await cluster.createToken(user, { role })]),
  );
  project.provide("dataDirectory", cluster.dataDirectory);
  project.provide("tokens", Object.fromEntries(tokens) as Record<User, string>);
  return () => cluster.stop();
}
