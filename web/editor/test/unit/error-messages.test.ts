import { LatticeError } from "@lattice-docs/client";
import { expect, test } from "vitest";
import { describeStop } from "../../src/app/error-messages.js";

test.for(["document_not_found", "generation_mismatch", "future_seq"])(
  "a stop with %s warns that a reload can lose text",
  (code) => {
    expect(describeStop(new LatticeError(code, ""))).toContain("copy its text before you close or reload it");
  },
);
