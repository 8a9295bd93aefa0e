import { setTimeout as sleep } from "node:timers/promises";
import { Delta } from "@lattice-docs/client";
import { describe, expect } from "vitest";
import { ROUND_TRIP_MILLIS, startBusyDocument } from "../support/busy-document.js";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { CLAUSE, createLines, HEADING } from "../support/lines.js";
import { findTextPoint, moveMouseToText } from "../support/mouse.js";
import { test } from "../support/scenario.js";

const NEW_CLAUSE = ["An earlier clause that is long enough to be under the pointer.", CLAUSE] as const;

/** Wraps `word` in a `mark` element, as a highlighting extension does. */
function highlightWord(editor: EditorWindow, word: string): Promise<void> {
  return editor.lines.first().evaluate((line, text) => {
    const node = line.firstChild as Text;
    const range = new Range();
    range.setStart(node, node.data.indexOf(text));
    range.setEnd(node, node.data.indexOf(text) + text.length);
    range.surroundContents(document.createElement("mark"));
  }, word);
}

test("a mouse selection keeps to the words that it passes while others add lines above", async ({ scenario }) => {
  const { editor, remote, expectContents } = await startBusyDocument(
    scenario,
    createLines(["Fees", CLAUSE], ["The Customer shall pay each invoice in full.", CLAUSE]),
  );
  const offsets = [5, 9, 14, 22];
  const points = await Promise.all(offsets.map((offset) => findTextPoint(editor, "shall pay each invoice", offset)));
  await moveMouseToText(editor, "shall");
  await editor.page.mouse.down();

  for (const { x, y } of points) {
    await remote.submit(createLines(NEW_CLAUSE));
    // The pointer is slow enough for each line to arrive, which the page must not show yet.
    await sleep(ROUND_TRIP_MILLIS);
    await editor.page.mouse.move(x, y, { steps: 3 });
  }
  await editor.page.mouse.up();
  await expect.poll(() => editor.lines.count(), POLL_OPTIONS).toBe(points.length + 3);
  await editor.type("pays");

  await expectContents(
    createLines(...points.map(() => NEW_CLAUSE), ["Fees", CLAUSE], ["The Customer pays in full.", CLAUSE]),
  );
});

test("an outline entry leads to its own clause while others add clauses above", async ({ scenario }) => {
  const { editor, remote, expectContents } = await startBusyDocument(
    scenario,
    createLines(["Fees", CLAUSE], ["Term", CLAUSE]),
  );
  const outline = editor.page.getByRole("navigation");
  const addClause = async () => {
    const lineCount = await editor.lines.count();
    await remote.submit(createLines(NEW_CLAUSE));
    await expect.poll(() => editor.lines.count(), POLL_OPTIONS).toBe(lineCount + 1);
  };

  await outline.getByRole("button", { name: "Term" }).hover();
  await editor.page.mouse.down();
  await addClause();
  // The outline's update is due within 500 ms, so its timer fires before this one.
  await editor.page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 1000)));
  await editor.page.mouse.up();
  await editor.type("The ");
  await outline.getByRole("button", { name: "Fees" }).focus();
  await addClause();
  await expect.poll(() => outline.getByRole("button").count(), POLL_OPTIONS).toBe(4);
  await editor.press("Enter");
  await editor.type("All ");

  await expectContents(createLines(NEW_CLAUSE, NEW_CLAUSE, ["All Fees", CLAUSE], ["The Term", CLAUSE]));
});

describe("an extension", () => {
  test("that corrects two typos in one change keeps a concurrent edit between them", async ({ scenario }) => {
    const { editor, remote, network, expectContents } = await startBusyDocument(
      scenario,
      "Teh fee is 100 per mnoth.\n",
    );
    network.holdMessages();
    await remote.submit(new Delta().retain(11).insert("250").delete(3));

    await editor.lines.first().evaluate((line) => (line.firstChild!.nodeValue = "The fee is 100 per month."));
    network.restore();

    await expectContents("The fee is 250 per month.\n");
  });

  test.for(["victor", "alice"] as const)(
    "that highlights a word does not change what %s reads",
    async (user, { scenario }) => {
      const network = new FaultyNetwork({ roundTripMillis: ROUND_TRIP_MILLIS });
      const { editor, remote } = await scenario.start("The fee is 100 per month.\n", { user, network });

      await highlightWord(editor, "100");
      await remote.submit(new Delta().retain(11).insert("250").delete(3));
      await editor.waitForText("The fee is 250 per month.\n");
      await highlightWord(editor, "fee");
      await remote.submit(new Delta().retain(25).retain(1, HEADING));

      await expect
        .poll(() => editor.textbox.locator("h1").textContent(), POLL_OPTIONS)
        .toBe("The fee is 250 per month.");
      expect(await scenario.readLog()).toHaveLength(3);
    },
  );
});

test.for([
  { firstLogged: "heading", followingLine: "" },
  { firstLogged: "Enter", followingLine: "" },
  { firstLogged: "heading", followingLine: "Next\n" },
  { firstLogged: "Enter", followingLine: "Next\n" },
])(
  "a heading stays with its text when another user presses Enter at its end: $firstLogged first, before $followingLine",
  async ({ firstLogged, followingLine }, { scenario }) => {
    const networks = [
      new FaultyNetwork({ roundTripMillis: ROUND_TRIP_MILLIS }),
      new FaultyNetwork({ roundTripMillis: ROUND_TRIP_MILLIS }),
    ] as const;
    const { editor: formatter } = await scenario.start(`Fees\n${followingLine}`, { network: networks[0] });
    const typist = await scenario.openWindow({ user: "carol", network: networks[1] });
    await formatter.select(2);
    await typist.select(4);
    for (const network of networks) network.holdMessages();

    await formatter.press("Mod+Alt+1");
    await typist.press("Enter");
    await typist.type("Pay");
    const firstIndex = firstLogged === "heading" ? 0 : 1;
    networks[firstIndex].restore();
    await [formatter, typist][firstIndex]!.waitForStatus("Saved");
    networks[firstIndex === 0 ? 1 : 0].restore();

    const expected = createLines(["Fees", HEADING], ["Pay"]).insert(followingLine);
    for (const editor of [formatter, typist]) await scenario.expectConvergence(editor, expected);
  },
);
