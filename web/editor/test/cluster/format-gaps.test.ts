import { Delta } from "@lattice-docs/client";
import { expectMarks } from "../support/conflict-windows.js";
import { test } from "../support/scenario.js";

const STRIKE = new Delta().retain(9, { strike: true });
const INSERT = new Delta().retain(6).insert("not ");

test.for([
  { name: "strikethrough", edits: [STRIKE, INSERT] },
  { name: "word", edits: [INSERT, STRIKE] },
])("a word in a concurrently struck range is marked if the $name is sent first", async ({ edits }, { scenario }) => {
  const { editor, remote } = await scenario.start("shall pay\n");
  const copies = [remote, await scenario.createClient("carol").openDocument(scenario.documentId)];

  await Promise.all(copies.map((copy, index) => copy.submit(edits[index]!)));

  await expectMarks(scenario, [editor], [/not/]);
});
