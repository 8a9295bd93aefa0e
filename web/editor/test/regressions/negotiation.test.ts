import { randomBytes } from "node:crypto";
import { Delta } from "@lattice-docs/client";
import { typeAfter, typeOver } from "../support/conflict-windows.js";
import {
  CLAUSES,
  CLAUSES_WITH_NOTE,
  decideAll,
  editAs,
  insertFootnote,
  insertReference,
  PRICES,
  readJson,
  runCommand,
  selectPassage,
  testOpenBug,
} from "../support/open-bugs.js";

const PIXEL = "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==";

testOpenBug(
  "review-12: a thread covers the words that replace its own",
  { content: "Pay in 90 days now.\n", expected: "[sixty days]", actual: "[s]" },
  async (scenario) => {
    const body = { seq: 1, start: 7, end: 14, text: "Too long" };
    await scenario
      .createClient("bob")
      .requestJson(`/v1/documents/${scenario.documentId}/comments`, { method: "POST", body });
    await editAs(scenario, "alice", (alice) => typeOver(alice, "90 days", "sixty days"));
    const [thread] = (await readJson<{ comments: { start: number; end: number }[] }>(scenario, "comments")).comments;
    return `[${(await scenario.readText()).slice(thread!.start, thread!.end)}]`;
  },
);

testOpenBug(
  "review-11: a restart of the numbering marks no earlier clause",
  {
    content: CLAUSES,
    expected: /^unchanged:Goods are delivered\.¶/,
    actual: /^unchanged:Goods are delivered\.\|formatted/,
  },
  async (scenario) => {
    await editAs(scenario, "alice", (alice) => runCommand(alice, "law.", "Numbering", "Restart", "\n"));
    const { passages } = await readJson<{ passages: { type: string; content: Delta }[] }>(scenario, "redline?from=1");
    return passages
      .map(({ type, content }) => `${type}:${content.ops.map(({ insert }) => insert as string).join("")}`)
      .join("|")
      .replaceAll("\n", "¶");
  },
);

testOpenBug(
  "review-14: an editor can remove a bold that another user has suggested",
  { content: CLAUSES, expected: "hasChanged=true", actual: "hasChanged=false" },
  async (scenario) => {
    await editAs(scenario, "alice", (alice) =>
      alice
        .clickButton("Suggest")
        .then(() => selectPassage(alice, "Goods"))
        .then(() => alice.press("Mod+b")),
    );
    const sam = await editAs(scenario, "sam", (editor) =>
      selectPassage(editor, "Goods").then(() => editor.press("Mod+b")),
    );
    return `hasChanged=${String((await scenario.readLog()).length > 2 || (await sam.page.locator(".notice:visible").count()) > 0)}`;
  },
);

testOpenBug(
  "clients-2-1: rejecting the first footnote keeps the last clause",
  { content: CLAUSES, expected: /4 English law\.¶\(note 1\) Direct$/, actual: "(note 1) English law.Direct" },
  async (scenario) => {
    await editAs(scenario, "sam", (sam) => insertFootnote(sam, "Goods", "Suggested"));
    await editAs(scenario, "alice", (alice) =>
      insertFootnote(alice, "Liability", "Direct").then(() => decideAll("Reject")(alice)),
    );
  },
);

testOpenBug(
  "clients-2-2: a suggested merge of cells adds no column",
  { content: PRICES, expected: "{Item|Qty|Price //", actual: "{Item|Qty|||Price" },
  async (scenario) => {
    await editAs(scenario, "sam", (sam) => runCommand(sam, "Apples", "Table", "Merge with next column"));
    await editAs(scenario, "alice", decideAll("Accept"));
  },
);

testOpenBug(
  "clients-2-3: rejecting a reference keeps another user's",
  { content: CLAUSES, expected: "law[ref 3]", actual: "law[ref not found]" },
  async (scenario) => {
    await editAs(scenario, "sam", (sam) => insertReference(sam, "Goods", "Liability"));
    await editAs(scenario, "alice", (alice) =>
      insertReference(alice, "law", "Liability").then(() => decideAll("Reject")(alice)),
    );
  },
);

testOpenBug(
  "clients-2-4: rejecting a footnote moves no words into the next",
  { content: CLAUSES_WITH_NOTE, expected: /\) Freight|conflict/, actual: "Or by air.Freight" },
  async (scenario) => {
    await editAs(scenario, "sam", (sam) => insertFootnote(sam, "Goods", "By ship."));
    await editAs(scenario, "alice", (alice) =>
      typeAfter(alice, "By ship.", " Or by air.").then(() => decideAll("Reject")(alice)),
    );
  },
);

testOpenBug(
  "clients-2-5: a rejected column goes although a row was added",
  { content: PRICES, expected: "{Item|Qty|Price //", actual: "{Item|Qty||Price" },
  async (scenario) => {
    await editAs(scenario, "sam", (sam) => runCommand(sam, "Qty", "Table", "Insert column right", "Rebate"));
    await editAs(scenario, "alice", (alice) =>
      runCommand(alice, "Pears", "Table", "Insert row below", "Figs").then(() => decideAll("Reject")(alice)),
    );
  },
);

testOpenBug(
  "clients-2-6: a rejection returns no row of a deleted table",
  { content: PRICES, expected: "follow.¶Closing", actual: "follow.¶{||}¶" },
  async (scenario) => {
    await editAs(scenario, "sam", (sam) =>
      typeAfter(sam, "Closing", " extra").then(() => runCommand(sam, "Pears", "Table", "Delete row")),
    );
    await editAs(scenario, "alice", (alice) =>
      runCommand(alice, "Apples", "Table", "Delete table").then(() => decideAll("Reject")(alice)),
    );
  },
);

testOpenBug(
  "clients-2-8: a suggester can insert an image over another",
  {
    content: new Delta()
      .insert("Plan ")
      .insert("\ufffc", { image: `data:image/png;base64,${PIXEL}` })
      .insert("\n"),
    expected: "entryCount=2",
    actual: "entryCount=1",
  },
  async (scenario) => {
    await editAs(scenario, "sam", async (sam) => {
      await selectPassage(sam, "\ufffc");
      await sam.chooseMenuItem("Insert", "Image");
      // A decoder ignores what follows the last chunk.
      const buffer = Buffer.concat([Buffer.from(PIXEL, "base64"), randomBytes(50_000)]);
      await sam.page.getByLabel("File").setInputFiles({ name: "plan.png", mimeType: "image/png", buffer });
      await sam.page.getByRole("dialog").getByRole("button", { name: "Insert" }).click();
      await sam.page.getByRole("dialog").waitFor({ state: "hidden" });
    });
    return `entryCount=${(await scenario.readLog()).length}`;
  },
);

testOpenBug(
  "clients-2-14: rejecting a last clause keeps the previous one out of a new table",
  { content: CLAUSES, expected: "4 English law.¶{Court", actual: "{English law.Court" },
  async (scenario) => {
    await editAs(scenario, "sam", (sam) => typeAfter(sam, "law.", "\nNotices."));
    await editAs(scenario, "alice", (alice) =>
      runCommand(alice, "law.", "Table", "Insert table", "\nCourt").then(() => decideAll("Reject")(alice)),
    );
  },
);

testOpenBug(
  "review-13: the bar does not cover the suggestion that Next selects",
  {
    content: Array.from({ length: 120 }, (_, index) => index).reduce(
      (content, index) =>
        content
          .insert(`Clause ${index} `)
          .insert("applies", index % 12 === 11 ? { ins: `s${index}:sam` } : {})
          .insert("\n"),
      new Delta(),
    ),
    expected: "isCovered=false",
    actual: "isCovered=true",
  },
  async (scenario) => {
    const { page } = await scenario.openWindow();
    let isCovered = false;
    for (let count = 0; count < 8; count++) {
      await page.locator(".suggestion-bar").getByRole("button", { name: "Next" }).click();
      isCovered ||= await page.evaluate(() => {
        const line = getSelection()!.anchorNode!.parentElement!.closest("p")!.getBoundingClientRect();
        const bar = document.querySelector(".suggestion-bar")!.getBoundingClientRect();
        return line.bottom > bar.top && line.top < bar.bottom;
      });
    }
    return `isCovered=${String(isCovered)}`;
  },
);

testOpenBug(
  "review-9: a download names the version that was sent",
  { content: CLAUSES, expected: /\D2\.docx$/, actual: /^test-[\da-f]{32}\.docx$/ },
  async (scenario) => {
    const alice = await editAs(scenario, "alice", (editor) => typeAfter(editor, "Goods", "!"));
    const [download] = await Promise.all([alice.page.waitForEvent("download"), alice.clickButton("Download")]);
    return download.suggestedFilename();
  },
);
