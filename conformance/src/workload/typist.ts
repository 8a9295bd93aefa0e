import type { DocumentRecord } from "../check/record.js";
import type { Connection } from "../client/connection.js";
import type { Service } from "../client/service.js";
import { StreamClient } from "../client/stream-client.js";
import type { Random } from "../random.js";
import { generateEdit, generateLargeEdit } from "./edit-generator.js";

/**
 * - `steady` follows the protocol.
 * - `duplicating` also repeats each `SUBMIT` through a second gateway, at once or seconds later.
 * - `late` sends some only through the second gateway and late, so that they race with their own resends.
 * - `roaming` drops its connection with edits in flight, and types while it is offline.
 * - `pasting` alternates between large pastes and large deletions.
 * - `reading` never types.
 */
export type TypistKind = "steady" | "duplicating" | "late" | "roaming" | "pasting" | "reading";

/** Types bursts of random edits into one WebSocket client. */
export class Typist {
  readonly client: StreamClient;
  /** While false, the typist delays none of its own traffic. */
  isDisrupting = true;
  #secondConnection: Connection | undefined;

  constructor(
    service: Service,
    record: DocumentRecord,
    readonly kind: TypistKind,
    index: number,
    private readonly random: Random,
  ) {
    const clientId = `${kind}-${index}`;
    // Pairs of typists share a user.
    this.client = new StreamClient(service, record, {
      user: `typist-${Math.floor(index / 2)}`,
      clientId,
      gatewayIndex: random.nextInteger(service.gatewayUrls.length),
      isDelayed: kind !== "steady" && kind !== "duplicating" && kind !== "reading",
      routeSubmit: (message, connection) => this.#routeSubmit(message, connection),
    });
    if (kind === "reading") {
      record.readerClientIds.push(clientId);
    }
  }

  typeBurst(): void {
    const { client, random } = this;
    if (client.getSeq() === 0) {
      return;
    }
    if (random.nextBoolean(5)) {
      client.recordCopy();
    }
    if (this.kind === "reading") {
      return;
    }
    if (this.kind === "pasting") {
      if (this.isDisrupting && client.isSaved()) {
        client.submitEdit(generateLargeEdit(random, client.copy.getText()));
      }
      return;
    }
    const editCount = random.nextBoolean(15) ? 2 + random.nextInteger(9) : 1;
    for (let index = 0; index < editCount; index++) {
      client.submitEdit(generateEdit(random, client.copy.getText()));
    }
    if (this.kind === "roaming" && this.isDisrupting && random.nextBoolean(15)) {
      client.disconnect(random.nextBoolean(80) ? 0 : random.nextInteger(2000));
    }
  }

  close(): void {
    this.client.close();
    this.#secondConnection?.close();
  }

  #routeSubmit(message: Buffer, connection: Connection): void {
    const isWithheld = this.kind === "late" && this.isDisrupting && this.random.nextBoolean(10);
    if (!isWithheld) {
      connection.sendMessage(message);
    }
    if (this.kind === "duplicating" || this.kind === "late") {
      if (!this.#secondConnection || this.#secondConnection.isClosed()) {
        this.#secondConnection = this.client.openSecondConnection();
      }
      const delayMillis = this.random.nextInteger(this.random.pickElement([1, 20, 1200, 12_000]));
      setTimeout(() => this.#secondConnection?.sendMessage(message), delayMillis).unref();
    }
  }
}
