import { Delta } from "@lattice-docs/client";
import type { EditorWindow } from "../support/editor-window.js";
import { ROUND_TRIP_MILLIS } from "../support/busy-document.js";
import { expectConflict, expectMarks, expectText, openWindows } from "../support/conflict-windows.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { CLAUSE, createLines, HEADING, SUBCLAUSE } from "../support/lines.js";
import { test } from "../support/scenario.js";

interface Action {
  readonly selection: readonly [anchor: number, head?: number];
  readonly keys?: readonly string[];
  readonly text?: string;
}

async function runAction(editor: EditorWindow, { selection, keys = [], text = "" }: Action): Promise<void> {
  await editor.select(...selection);
  await editor.press(...keys);
  await editor.type(text);
}

const CASES: { name: string; base: Delta; actions: Action[]; expected: Delta[] }[] = [
  {
    name: "words appended to a clause stay in it when another clause is added",
    base: createLines(["Fees", CLAUSE], ["End"]),
    actions: [
      { selection: [4], text: " and costs" },
      { selection: [4], keys: ["Enter"], text: "Term" },
    ],
    expected: [createLines(["Fees and costs", CLAUSE], ["Term", CLAUSE], ["End"])],
  },
  {
    name: "words appended to the last clause stay in it when another clause is added",
    base: createLines(["Fees", CLAUSE]),
    actions: [
      { selection: [4], text: " and costs" },
      { selection: [4], keys: ["Enter"], text: "Term" },
    ],
    expected: [createLines(["Fees and costs", CLAUSE], ["Term", CLAUSE])],
  },
  {
    name: "words put before a clause stay in it when another clause is added above",
    base: createLines(["Fees", CLAUSE], ["pay", SUBCLAUSE]),
    actions: [
      { selection: [5], text: "If so, " },
      { selection: [4], keys: ["Enter"], text: "Term" },
    ],
    expected: [createLines(["Fees", CLAUSE], ["Term", CLAUSE], ["If so, pay", SUBCLAUSE])],
  },
  {
    name: "a new clause stays apart when the one before it is deleted",
    base: createLines(["Fees", CLAUSE], ["End", HEADING]),
    actions: [
      { selection: [0, 5], keys: ["Backspace"] },
      { selection: [4], keys: ["Enter"], text: "Term" },
    ],
    expected: [createLines(["Term", CLAUSE], ["End", HEADING])],
  },
  {
    name: "a clause that both delete, with either line end, leaves its neighbors apart",
    base: createLines(["Fees", CLAUSE], ["Pay", SUBCLAUSE], ["End", HEADING]),
    actions: [
      { selection: [4, 8], keys: ["Backspace"] },
      { selection: [5, 9], keys: ["Backspace"] },
    ],
    expected: [createLines(["Fees", CLAUSE], ["End", HEADING])],
  },
  {
    name: "two new clauses after the last one keep their levels",
    base: createLines(["Fees", CLAUSE]),
    actions: [
      { selection: [4], keys: ["Enter", "Tab"], text: "sub" },
      { selection: [4], keys: ["Enter"], text: "Term" },
    ],
    expected: [
      createLines(["Fees", CLAUSE], ["sub", SUBCLAUSE], ["Term", CLAUSE]),
      createLines(["Fees", CLAUSE], ["Term", CLAUSE], ["sub", SUBCLAUSE]),
    ],
  },
  {
    name: "a new heading survives a join with the next line",
    base: createLines(["Fees"], [" due"], ["End"]),
    actions: [
      { selection: [2], keys: ["Mod+Alt+1"] },
      { selection: [4], keys: ["Delete"] },
    ],
    expected: [createLines(["Fees due", HEADING], ["End"])],
  },
];

test.for(CASES.flatMap((testCase) => [0, 1].map((firstIndex) => ({ ...testCase, firstIndex }))))(
  "$name, with user $firstIndex logged first",
  async ({ base, actions, expected, firstIndex }, { scenario }) => {
    await scenario.createDocument(base);
    const users = await Promise.all(
      (["alice", "bob"] as const).map(async (user) => {
        const network = new FaultyNetwork({ roundTripMillis: ROUND_TRIP_MILLIS });
        return { network, editor: await scenario.openWindow({ user, network }) };
      }),
    );
    for (const { network } of users) network.holdMessages();
    await Promise.all(users.map(({ editor }, index) => runAction(editor, actions[index]!)));

    for (const { network, editor } of firstIndex === 0 ? users : users.toReversed()) {
      network.restore();
      await editor.waitForStatus("Saved");
    }

    for (const { editor } of users) await scenario.expectConvergence(editor, expected[firstIndex] ?? expected[0]!);
  },
);

test("undoing a level change affects that clause, and not one that another user has added after it", async ({
  scenario,
}) => {
  const { editor } = await scenario.start(createLines(["Fees", CLAUSE], ["End"]));
  const typist = await scenario.openWindow({ user: "carol" });
  await runAction(editor, { selection: [2], keys: ["Tab"] });
  await typist.textbox.locator("[data-indent='1']").waitFor();
  await runAction(typist, { selection: [4], keys: ["Enter"], text: "Term" });
  await editor.waitForText("Fees\nTerm\nEnd\n");

  await editor.press("Mod+z");

  await scenario.expectConvergence(editor, createLines(["Fees", CLAUSE], ["Term", SUBCLAUSE], ["End"]));
});

test.for(["displayed", "undisplayed"])(
  "typing stays in the last line after another user's %s Enter at its end",
  async (state, { scenario }) => {
    const { editor, remote } = await scenario.start("Fees\n");
    await editor.select(4);
    const resumeFrames = await editor.suspendFrames();
    await remote.submit(new Delta().retain(4).insert("\nTerm"));
    // This edit is acknowledged after the page has received the remote one.
    await runAction(editor, { selection: [1], text: "*" });
    await editor.select(5);
    await editor.waitForStatus("Saved");
    if (state === "displayed") {
      await resumeFrames();
      await editor.waitForText("F*ees\nTerm\n");
    }

    await editor.type(" due");

    if (state === "undisplayed") await resumeFrames();
    await scenario.expectConvergence(editor, "F*ees due\nTerm\n");
  },
);

test("words appended to the last line are marked if its typist's Enter takes them to a new line", async ({
  scenario,
}) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "\n");
  await alice.type("Fees");
  await expectText(scenario, [alice, bob], "Fees\n");
  aliceLink.holdMessages();
  await alice.type("\nTerm");
  await runAction(bob, { selection: [4], text: " and costs" });
  await expectText(scenario, [bob], "Fees and costs\n");

  aliceLink.restore();

  await expectText(scenario, [alice, bob], "Fees\nTerm and costs\n");
  await expectMarks(scenario, [alice, bob], [/Term and/]);
});

test("an HTTP edit's line format is marked if a concurrent split takes it to another line", async ({ scenario }) => {
  const { editor } = await scenario.start("Fees\n");
  await runAction(editor, { selection: [4], keys: ["Enter"], text: "Pay" });
  await scenario.expectConvergence(editor, "Fees\nPay\n");

  const body = { clientId: "script", clientSeq: 1, baseSeq: 1, delta: new Delta().retain(4).retain(1, HEADING) };
  await scenario
    .createClient("bob")
    .requestJson(`/v1/documents/${scenario.documentId}/edits`, { method: "POST", body });

  await expectConflict(editor, ["¶"]);
});

test("undoing Enter returns the caret to where it was pressed", async ({ scenario }) => {
  const { editor } = await scenario.start("one\ntwo\nthree\n");
  await runAction(editor, { selection: [3], keys: ["Enter", "n", "e", "w", "Mod+z"], text: "1" });
  await runAction(editor, { selection: [5], keys: ["Enter", "Mod+z"], text: "2" });
  await scenario.expectConvergence(editor, "one1\n2two\nthree\n");
});

test("a heading stays with its text when Enter in the last line is recovered from storage", async ({ scenario }) => {
  const network = new FaultyNetwork({ roundTripMillis: ROUND_TRIP_MILLIS });
  const { editor, remote } = await scenario.start("Fees\n", { network });
  network.dropMessages("toServer", "toPage");
  await runAction(editor, { selection: [4], keys: ["Enter"], text: "Pay" });
  await remote.submit(new Delta().retain(4).retain(1, HEADING));
  await editor.waitForStatus("Offline, changes not yet saved");
  const url = editor.page.url();
  await editor.page.goto("about:blank");

  network.restore();
  await editor.page.goto(url);

  await scenario.expectConvergence(editor, createLines(["Fees", HEADING], ["Pay"]));
});
