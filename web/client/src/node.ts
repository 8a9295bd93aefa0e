import { BaseClient } from "./base-client.js";
import { nodePlatform } from "./platform/node-platform.js";
import type { ClientOptions } from "./types.js";

export * from "./exports.js";

/** Opens and creates the documents of one Lattice cluster, as one user. */
export class LatticeClient extends BaseClient {
  constructor(options: ClientOptions) {
    super(options, nodePlatform);
  }
}
