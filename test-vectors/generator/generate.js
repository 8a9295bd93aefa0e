// Rewrites the generated vector files. The output depends only on the seeds here.
import { RandomDeltas } from "./random-deltas.js";
import { computeChecksum, createOperationCases, encodeDeltaAsHex, writeCases } from "./vectors.js";

const random = new RandomDeltas(2);
const contents = [
  [{ insert: "\n" }],
  [{ insert: "Clause 😀 ".repeat(300) }, { insert: "x".repeat(1500), attributes: { bold: true } }, { insert: "\n" }],
  ...Array.from({ length: 40 }, () => random.createContent(20).ops),
];
const deltas = [
  [],
  [{ retain: 5 }, { insert: "x", attributes: { bold: true } }],
  [{ retain: 15_999_990 }, { delete: 9 }],
  [{ insert: "\ufeff\ufffd" }],
  [{ insert: "y".repeat(200), attributes: { link: `https://example.com/${"z".repeat(200)}` } }],
  ...Array.from({ length: 60 }, () => random.createEdit(random.createContent(10)).ops),
];

const getPath = (name) => new URL(`../${name}`, import.meta.url);
writeCases(getPath("delta-operations.json"), createOperationCases(1, 250));
writeCases(
  getPath("delta-codec.json"),
  deltas.map((ops) => ({ ops, hex: encodeDeltaAsHex(ops) })),
);
writeCases(
  getPath("checksum.json"),
  contents.map((ops) => ({ ops, checksum: computeChecksum(ops) })),
);
