import { randomUUID } from "node:crypto";
import { afterAll, beforeAll, describe, expect, it } from "vitest";
import { startLocalCluster, type LocalCluster } from "../../../test-support/local-cluster.js";
import { Delta, LatticeClient } from "../../src/node.js";

const CLAUSE = "Buyer shall not pay.\n";
const TEXT = `Fees\n${CLAUSE}Law applies.\nEnd.\n`;
const STRIKE = new Delta().retain(17).retain(3, { strike: true });
const BOLD = new Delta().retain(5).retain(20, { bold: true });
const HEADING = new Delta().retain(4).retain(1, { block: "h1" });
const CUT = new Delta().retain(5).delete(CLAUSE.length);
const PASTE = new Delta().retain(18).insert(CLAUSE);

let cluster: LocalCluster;
let clients: LatticeClient[];

beforeAll(async () => {
  cluster = await startLocalCluster();
  clients = await Promise.all(
    ["admin", "alice", "bob"].map(async (user) => {
      const token = await cluster.createToken(user, { role: user === "admin" ? "admin" : "editor" });
      return new LatticeClient({ urls: cluster.gatewayUrls, token });
    }),
  );
});
afterAll(async () => {
  for (const client of clients) client.close();
  await cluster.stop();
});

/** Saves `first`, and then `second`, which was made before its copy had received `first`. */
async function mergeEdits(first: Delta, second: Delta, initialText = TEXT) {
  const id = randomUUID();
  const admin = clients[0]!;
  await admin.createDocument(id, initialText);
  const copies = await Promise.all(clients.slice(1).map((client) => client.openDocument(id)));
  copies[1]!.disconnect();
  void copies[1]!.submit(second);
  await copies[0]!.submit(first);
  copies[1]!.reconnect();
  await copies[1]!.waitUntilSaved();
  const readMarkedTexts = async () => {
    const { content } = await admin.requestJson<{ content: { insert: string }[] }>(`/v1/documents/${id}`);
    const text = new Delta(content).ops.map(({ insert }) => insert as string).join("");
    const { conflicts } = await admin.requestJson<{ conflicts: { start: number; end: number }[] }>(
      `/v1/documents/${id}/conflicts`,
    );
    return conflicts.map(({ start, end }) => text.slice(start, end).trim());
  };
  return { copies, readMarkedTexts };
}

describe.for([true, false])("isFormatFirst=%s", (isFormatFirst) => {
  const mergeFormat = (format: Delta, edit: Delta) =>
    isFormatFirst ? mergeEdits(format, edit) : mergeEdits(edit, format);

  it.for<[string, Delta, Delta, string[]]>([
    ["a plain word in bold text", BOLD, new Delta().retain(11).insert("now "), ["now"]],
    ["a bold word in bold text", BOLD, new Delta().retain(11).insert("now ", { bold: true }), []],
    ["a word before bold text", BOLD, new Delta().retain(5).insert("The "), []],
    ["a space in bold text", BOLD, new Delta().retain(10).insert(" "), [""]],
    ["a suffix of a struck word", STRIKE, new Delta().retain(20).insert("e"), ["note"]],
    ["a prefix of a struck word", STRIKE, new Delta().retain(17).insert("can"), ["cannot"]],
    ["a word after a struck word", STRIKE, new Delta().retain(20).insert(" yet"), []],
    ["a replaced first word", BOLD, new Delta().retain(5).insert("Lender").delete(5), ["Lender"]],
    [
      "a sentence between bold lines",
      BOLD.compose(new Delta().retain(26).retain(12, { bold: true })),
      new Delta().retain(25).insert(" Ever."),
      ["Ever."],
    ],
    [
      "a moved word whose format was undone",
      new Delta().retain(17).retain(3, { strike: null }),
      CUT.compose(PASTE),
      [],
    ],
    ["a replaced heading", HEADING, new Delta().insert("Costs\n").delete(5), ["Costs"]],
    [
      "a heading replaced by a heading",
      HEADING,
      new Delta().insert("Costs").insert("\n", { block: "h1" }).delete(5),
      [],
    ],
    ["a heading whose newline stays", HEADING, new Delta().insert("Costs").delete(4), []],
    ["a moved heading", HEADING, new Delta().delete(5).retain(CLAUSE.length).insert("Fees\n"), ["Fees"]],
    [
      "a revision over a struck word",
      STRIKE,
      new Delta().retain(5).insert("Seller shall not pay.").delete(20),
      ["Seller shall not pay."],
    ],
    [
      "a struck word that is moved with a comma",
      STRIKE,
      CUT.compose(new Delta().retain(18).insert("Buyer shall not pay, ever.\n")),
      ["not"],
    ],
    [
      "a struck word that is moved alone and continued",
      STRIKE,
      new Delta().retain(17).delete(4).retain(9).insert("not always "),
      ["not"],
    ],
    [
      "a struck word that is pasted over another",
      STRIKE,
      new Delta().retain(17).delete(4).retain(5).insert("not").delete(3),
      ["not"],
    ],
    ["a moved struck word", STRIKE, CUT.compose(PASTE), ["not"]],
    [
      "a deleted struck word and unrelated text",
      STRIKE,
      CUT.compose(new Delta().retain(18).insert("It is not due before May.\n")),
      [],
    ],
  ])("marks %s only if the format is lost", async ([, format, edit, expected]) => {
    const { readMarkedTexts } = await mergeFormat(format, edit);

    expect(await readMarkedTexts()).toEqual(expected);
  });

  it.for(["paste", "undo"])("marks a struck word that a later %s brings back", async (action) => {
    const { copies, readMarkedTexts } = await mergeFormat(STRIKE, CUT);
    const cutter = copies[isFormatFirst ? 1 : 0]!;
    expect(await readMarkedTexts()).toEqual([]);

    if (action === "undo") cutter.undo();
    else void cutter.submit(PASTE);
    await cutter.waitUntilSaved();

    expect(await readMarkedTexts()).toEqual([CLAUSE.trim()]);
  });

  describe.for(["shall not ", "not ", "not", "2"])("cutText=%j", (cutText) => {
    const word = cutText === "2" ? "2" : "not";
    const text = "Buyer shall not pay 2 fees.\nLaw applies.\nSee  here.\n";
    const strike = new Delta().retain(text.indexOf(word)).retain(word.length, { strike: true });
    const cut = new Delta().retain(text.indexOf(cutText)).delete(cutText.length);
    const createInsert = (inserted: string) =>
      new Delta().retain(text.indexOf(" here") - cutText.length).insert(inserted);
    const mergeCut = async () => {
      const { copies, readMarkedTexts } = await (isFormatFirst
        ? mergeEdits(strike, cut, text)
        : mergeEdits(cut, strike, text));
      expect(await readMarkedTexts()).toEqual([]);
      return { cutter: copies[isFormatFirst ? 1 : 0]!, readMarkedTexts };
    };

    it.for(["paste", "undo"])("marks a short cut that a later %s brings back", async (action) => {
      const { cutter, readMarkedTexts } = await mergeCut();

      if (action === "undo") cutter.undo();
      else void cutter.submit(createInsert(cutText));
      await cutter.waitUntilSaved();

      expect(await readMarkedTexts()).toEqual([cutText.trim()]);
    });

    it("does not mark a later sentence or keystroke that has the text of a short cut", async () => {
      const { cutter, readMarkedTexts } = await mergeCut();

      await cutter.submit(createInsert("Audits shall not last 2 days."));
      await cutter.submit(createInsert("2"));

      expect(await readMarkedTexts()).toEqual([]);
    });
  });
});

// The log equals that of a cut and a paste.
it.fails("does not mark a deleted struck word that its user writes anew", async () => {
  const { copies, readMarkedTexts } = await mergeEdits(STRIKE, new Delta().retain(17).delete(4));

  await copies[1]!.submit(new Delta().retain(26).insert("not "));

  expect(await readMarkedTexts()).toEqual([]);
});

it("does not mark a later clause that only begins like a deleted struck one", async () => {
  const prefix = "Notwithstanding anything to the contrary, ";
  const clause = `${prefix}the Seller bears all freight.`;
  const { copies, readMarkedTexts } = await mergeEdits(
    new Delta().retain(clause.length, { strike: true }),
    new Delta().delete(clause.length + 1),
    `${clause}\nEnd.\n`,
  );

  await copies[1]!.submit(new Delta().insert(`${prefix}audits need notice.\n`));

  expect(await readMarkedTexts()).toEqual([]);
});
