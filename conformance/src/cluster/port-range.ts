/** The port reservation of `dev.lattice.runtime.netty.PortRange`: the holder of a range listens on its last port. */
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { createServer, type Server } from "node:net";

export const PORT_COUNT = 200;
const MIN_PORT = 20_000;
export const RANGE_COUNT = 60;

/** Reserves free loopback ports until `signal` aborts or this process exits, and returns the first. */
export async function reservePortRange(signal?: AbortSignal): Promise<number> {
  const firstIndex = randomInt(RANGE_COUNT);
  for (let index = firstIndex; index < firstIndex + RANGE_COUNT; index++) {
    const basePort = MIN_PORT + (index % RANGE_COUNT) * PORT_COUNT;
    const lockServer = await bindPort(basePort + PORT_COUNT - 1);
    if (lockServer === null) continue;
    const ports = Array.from({ length: PORT_COUNT - 1 }, (_, offset) => basePort + offset);
    if ((await Promise.all(ports.map(isPortFree))).every(Boolean)) {
      signal?.addEventListener("abort", () => lockServer.close());
      return basePort;
    }
    lockServer.close();
  }
  throw new Error(`No range of ${PORT_COUNT} free ports from port ${MIN_PORT}`);
}

async function isPortFree(port: number): Promise<boolean> {
  const server = await bindPort(port);
  if (server !== null) await once(server.close(), "close");
  return server !== null;
}

function bindPort(port: number): Promise<Server | null> {
  const server = createServer().listen(port, "127.0.0.1");
  return once(server, "listening").then(
    () => server.unref(),
    () => null,
  );
}
