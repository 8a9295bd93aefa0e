import { BaseClient } from "../../src/base-client.js";
import { nodePlatform } from "../../src/platform/node-platform.js";
import type { ClientOptions } from "../../src/types.js";

/** The Node.js client, which also tells a test which gateways it uses. */
export class ObservedClient extends BaseClient {
  /** The stream URL of each open socket that has received a frame. */
  readonly #streamUrls: Map<symbol, URL>;

  constructor(options: ClientOptions) {
    const streamUrls = new Map<symbol, URL>();
    super(options, {
      ...nodePlatform,
      openSocket(url, listener, allowsFallback) {
        const key = Symbol(url);
        let isClosed = false;
        const forgetSocket = () => {
          isClosed = true;
          streamUrls.delete(key);
        };
        const socket = nodePlatform.openSocket(
          url,
          {
            handleOpen: () => listener.handleOpen(),
            handleFrame(frame) {
              if (!isClosed) streamUrls.set(key, new URL(url));
              listener.handleFrame(frame);
            },
            handleClose(reason) {
              forgetSocket();
              listener.handleClose(reason);
            },
          },
          allowsFallback,
        );
        return {
          get isFallback() {
            return socket.isFallback ?? false;
          },
          send: (message) => socket.send(message),
          close() {
            forgetSocket();
            socket.close();
          },
        };
      },
    });
    this.#streamUrls = streamUrls;
  }

  /** Returns the gateway URL of each connection. */
  listConnectedGateways(): string[] {
    return [...this.#streamUrls.values()].map(({ host }) => `http://${host}`);
  }
}
