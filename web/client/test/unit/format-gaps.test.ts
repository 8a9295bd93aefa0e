import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

const STRIKE = new Delta().retain(9, { strike: true });
const HEADING = new Delta().retain(13).retain(1, { block: "h1" });
const CASES = [
  { name: "an insert in struck text", format: STRIKE, edit: insertAt(6, "not "), expected: true },
  {
    name: "an insert in bold text",
    format: new Delta().retain(9, { bold: true }),
    edit: insertAt(6, "not "),
    expected: true,
  },
  { name: "a suffix of struck text", format: STRIKE, edit: insertAt(9, "s"), expected: true },
  { name: "a deletion of struck text", format: STRIKE, edit: new Delta().retain(6).delete(3), expected: true },
  { name: "an insert after struck text", format: STRIKE, edit: insertAt(10, "it "), expected: false },
  { name: "an insert at the end of a new heading", format: HEADING, edit: insertAt(13, "."), expected: false },
];

it.for(CASES.flatMap((testCase) => [true, false].map((isFormatFirst) => ({ ...testCase, isFormatFirst }))))(
  "requests the check of $name only if expected=$expected: isFormatFirst=$isFormatFirst",
  async ({ format, edit, isFormatFirst, expected }) => {
    const cluster = new FakeCluster("shall pay now\n");
    cluster.latencyMillis = 75;
    const document = await cluster.openDocument();

    cluster.appendRemoteEdit(isFormatFirst ? format : edit);
    void document.submit(isFormatFirst ? edit : format);
    await advanceTime(1000);

    expect(cluster.submissions.some(({ originals }) => originals !== undefined)).toBe(expected);
  },
);
