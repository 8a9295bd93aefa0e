import { createHmac } from "node:crypto";

export interface Claims {
  sub: string;
  doc?: string;
  role?: "viewer" | "editor" | "admin";
  history?: boolean;
  exp?: number;
  aud?: string;
}

/** All that a client knows about the cluster. */
export interface Service {
  gatewayUrls: string[];
  jwtSecret: string;
}

export function getGatewayUrl(service: Service, gatewayIndex: number): string {
  return service.gatewayUrls[gatewayIndex % service.gatewayUrls.length]!;
}

/** Signs a JWT as docs/integrators/security.md describes it. By default it makes `claims.sub` an editor of every document. */
export function signToken(service: Service, claims: Claims): string {
  const exp = Math.floor(Date.now() / 1000) + 24 * 3600;
  const signedPart = [
    { alg: "HS256", typ: "JWT" },
    { iss: "lattice", aud: "lattice", doc: "*", role: "editor", exp, ...claims },
  ]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${signedPart}.${createHmac("sha256", service.jwtSecret).update(signedPart).digest("base64url")}`;
}
