import { LatticeError } from "@lattice-docs/client";
import { expect, test } from "vitest";
import { AccessToken } from "../../src/app/access-token.js";

function createToken(sub: string, exp: number): string {
  return `header.${btoa(JSON.stringify({ sub, role: "editor", exp }))}.signature`;
}

test("a token with an earlier expiry renews only one whose key the gateway has refused", () => {
  const link = { documentId: "deal", token: createToken("alice", 7200), gatewayUrls: [], hostOrigin: null };
  const token = new AccessToken(link, []);
  expect(token.isRenewal(createToken("alice", 3600))).toBe(false);

  token.refusal = new LatticeError("invalid_token", "The signature is wrong");

  expect(token.isRenewal(createToken("alice", 3600))).toBe(true);
  expect(token.isRenewal(createToken("bob", 3600))).toBe(false);
  expect(token.isRenewal(link.token)).toBe(false);
});
