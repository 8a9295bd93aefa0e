import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { onTestFinished } from "vitest";

const SEGMENT_BYTES = 4096;

export interface ThrottledRelay {
  readonly url: string;
  /** The bytes that have crossed in each direction. */
  readonly byteCounts: { up: number; down: number };
  resetConnections(): void;
}

/** Forwards TCP connections to `gatewayUrl` at `bytesPerSecond` each way, until the test ends. */
export async function startThrottledRelay(gatewayUrl: string, bytesPerSecond: number): Promise<ThrottledRelay> {
  const { hostname, port } = new URL(gatewayUrl);
  const sockets = new Set<Socket>();
  const byteCounts = { up: 0, down: 0 };
  const resetConnections = () => sockets.forEach((socket) => socket.destroy());
  const forwardBytes = (source: Socket, target: Socket, direction: keyof typeof byteCounts) => {
    sockets.add(source);
    async function* throttleChunks(chunks: AsyncIterable<Buffer>) {
      for await (const chunk of chunks) {
        for (let offset = 0; offset < chunk.length && !source.destroyed; offset += SEGMENT_BYTES) {
          const segment = chunk.subarray(offset, offset + SEGMENT_BYTES);
          await sleep((1000 * segment.length) / bytesPerSecond);
          byteCounts[direction] += segment.length;
          yield segment;
        }
      }
    }
    // A failure destroys both sockets, which passes it on.
    pipeline(source, throttleChunks, target).catch(() => undefined);
  };
  const server = createServer((client) => {
    const gateway = connect(Number(port), hostname);
    forwardBytes(client, gateway, "up");
    forwardBytes(gateway, client, "down");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => {
    server.close();
    resetConnections();
  });
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, byteCounts, resetConnections };
}
