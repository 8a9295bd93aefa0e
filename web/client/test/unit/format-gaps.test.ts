import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

it.for(["strike", "bold"].flatMap((key) => [true, false].map((isFormatFirst) => ({ key, isFormatFirst }))))(
  "requests the check of a timely insert only within a strikethrough: key=$key, isFormatFirst=$isFormatFirst",
  async ({ key, isFormatFirst }) => {
    const cluster = new FakeCluster("shall pay\n");
    cluster.latencyMillis = 75;
    const document = await cluster.openDocument();
    const [format, insert] = [new Delta().retain(9, { [key]: true }), insertAt(6, "not ")];

    cluster.appendRemoteEdit(isFormatFirst ? format : insert);
    void document.submit(isFormatFirst ? insert : format);
    await advanceTime(1000);

    expect(cluster.submissions.some(({ originals }) => originals !== undefined)).toBe(key === "strike");
  },
);
