import { inflateSync } from "node:zlib";
import { type Attributes, type Op } from "../../src/node.js";
import { type Caller } from "./support/caller.js";
import { readPrintedText, saveWithLibreOffice } from "./support/libreoffice.js";
import { testFixedBug, testOpenBug } from "./support/scenario.js";
import {
  createDeletion,
  createDocx,
  createInsertion,
  createParagraph,
  createRow,
  createRun,
  createTable,
} from "./support/word-builder.js";
import { changePart, findPartsWithText, MAIN_PART, readMainPart, readParts } from "./support/word-package.js";

testFixedBug("word-6: a header's deleted and hidden text stays out of clean exports", async ({ api, isControl }) => {
  const cases: [name: string, paragraph: string, privateText: string][] = [
    [
      "tracked deletion",
      createParagraph(createDeletion("Floor price USD 4m", "Partner") + createInsertion("Offer", "Partner")),
      "Floor price",
    ],
    [
      "hidden text",
      createParagraph(createRun("Offer") + createRun(" Client would settle", "<w:vanish/>")),
      "would settle",
    ],
  ];

  const failures: string[] = [];
  for (const [name, paragraph, privateText] of cases) {
    // The control has the same paragraph in the body.
    const file = createDocx([isControl ? paragraph : "", createParagraph("The price is USD 5m.")], {
      headers: { top: isControl ? createParagraph("Offer") : paragraph },
      section: '<w:headerReference w:type="default" r:id="top"/>',
    });
    const { id, omissionCodes } = await api.importFile(file);
    const cleanParts = findPartsWithText(await api.exportDocx(id, "suggestions=accepted&comments=none"), privateText);
    await api.decideSuggestions(id, "accept");
    const freeze = await api.sendRequest("POST", `${id}/freeze`, { latest: true });
    const frozenParts = freeze.ok ? findPartsWithText(await api.exportDocx(id), privateText) : [];
    if (cleanParts.length + frozenParts.length > 0 && omissionCodes.length === 0) {
      failures.push(
        `${name}: "${privateText}" is in [${cleanParts.join()}] of the clean copy and [${frozenParts.join()}] of the frozen export, omissions=[], freezeStatus=${freeze.status}`,
      );
    }
  }
  return failures;
});

testFixedBug("word-7: a deleted section's header stays out of exports", async ({ api, isControl }) => {
  const PRIVATE_TEXT = "PRIVILEGED: floor price USD 4m";
  // The control has the private text in the section's body.
  const coverText = isControl ? PRIVATE_TEXT : "Cover note to the client";

  const { id } = await api.importFile(
    createDocx(
      [
        createParagraph(coverText, '<w:sectPr><w:headerReference w:type="default" r:id="cover"/></w:sectPr>'),
        createParagraph("The price is USD 5m."),
      ],
      {
        headers: {
          cover: createParagraph(isControl ? "Cover" : PRIVATE_TEXT),
          main: createParagraph("Purchase agreement"),
        },
        section: '<w:headerReference w:type="default" r:id="main"/>',
      },
    ),
  );
  await api.submitEdit(id, [{ delete: coverText.length + 1 }]);
  const failures: string[] = [];
  for (const query of ["comments=shared", "suggestions=accepted"]) {
    const paths = findPartsWithText(await api.exportDocx(id, query), PRIVATE_TEXT);
    if (paths.length > 0)
      failures.push(`export with ${query}: "${PRIVATE_TEXT}" is in [${paths.join()}] after its section was deleted`);
  }
  return failures;
});

// In the control, the imported file lacks those parts.
testFixedBug("access-11: the template has no text of deleted parts", async ({ createCaller, isControl }) => {
  const TEXT_BOX =
    '<w:p><w:r><w:pict><v:shape alt="Text Box: INTERNAL we accept USD 4,100,000" style="width:100pt;height:50pt">' +
    `<v:textbox><w:txbxContent>${createParagraph("INTERNAL we accept USD 4,100,000")}</w:txbxContent></v:textbox></v:shape></w:pict></w:r></w:p>`;
  const TABLE =
    '<w:tbl><w:tblPr><w:tblCaption w:val="INTERNAL bids of Acme and Globex"/></w:tblPr><w:tblGrid><w:gridCol w:w="2000"/></w:tblGrid>' +
    `<w:tr><w:tc>${createParagraph("Bids")}</w:tc></w:tr></w:tbl>`;

  const alice = createCaller({ sub: "alice" });
  const list = `k|decimal,1,,${isControl ? "" : "INTERNAL fallback position "}%1`;
  await alice.requireSuccess("PUT", "source", {
    content: {
      ops: [
        { insert: "Terms.\nPlaceholder\nItem" },
        { insert: "\n", attributes: { block: "ordered", list } },
        { insert: "End.\n" },
      ],
    },
  });
  const exported = await alice.exportDocx("source");
  await alice.requireSuccess(
    "PUT",
    "deal",
    isControl
      ? exported
      : changePart(exported, MAIN_PART, (xml) =>
          xml.replace(/<w:p><w:r><w:t[^>]*>Placeholder<\/w:t><\/w:r><\/w:p>/, TEXT_BOX + TABLE),
        ),
  );
  const { text } = await alice.readDocument("deal");
  const start = "Terms.\n".length;
  const historyFrom = await alice.saveEdit("deal", 1, [{ retain: start }, { delete: text.indexOf("End.") - start }]);

  const sam = createCaller({ sub: "sam", role: "viewer", historyFrom });
  const shared = await sam.readDocument("deal");
  if (shared.text !== "Terms.\nEnd.\n") throw new Error(`Unexpected text=${JSON.stringify(shared.text)}`);
  const template = shared.runs.at(-1)!.attributes?.template;
  const answers = {
    "GET /v1/documents/{id}":
      typeof template === "string" ? inflateSync(Buffer.from(template, "base64")).toString() : "",
    "the Word export": Object.values(readParts(await sam.exportDocx("deal"))).join(""),
  };
  return Object.entries(answers).flatMap(([name, answer]) =>
    (answer.match(/INTERNAL[^"<]*/g) ?? []).map((hiddenText) => `${name} has "${hiddenText}"`),
  );
});

// In the control, each suggestion makes the same characters bold instead.
testOpenBug("access-5: every export marks each suggestion that changes it", async ({ createCaller, isControl }) => {
  const createImage = (data: string) =>
    `data:image/png;base64,iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42m${data}AAAAABJRU5ErkJggg==`;
  const CLAUSE_END = { insert: "\n", attributes: { block: "ordered" } };
  const CONTENT = [
    { insert: "Late delivery", attributes: { "bookmark:b": true } },
    CLAUSE_END,
    { insert: "Fraud", attributes: { "bookmark:a": true } },
    CLAUSE_END,
    { insert: "Notices" },
    CLAUSE_END,
    { insert: "The cap excludes clause " },
    { insert: "\ufffc", attributes: { ref: "a" } },
    { insert: ". See " },
    { insert: "the terms", attributes: { link: "https://buyer.example/terms" } },
    { insert: "\ufffc", attributes: { image: createImage("Nk+M9QDwADhgGAWjR9aw") } },
    CLAUSE_END,
  ];
  const TEXT = CONTENT.map((op) => op.insert).join("");
  const SUGGESTIONS = {
    bookmark: { index: 0, length: 13, attributes: { "bookmark:a": true } },
    ref: { index: TEXT.indexOf("\ufffc"), length: 1, attributes: { ref: "b" } },
    link: { index: TEXT.indexOf("the terms"), length: 9, attributes: { link: "https://seller.example/terms" } },
    image: { index: TEXT.lastIndexOf("\ufffc"), length: 1, attributes: { image: createImage("P8z8BQDwAEhQGAhKmMIQ") } },
  };

  /** Returns, by format, what the export shows to a reader, and whether it marks a suggestion. */
  async function readExports(caller: Caller, documentId: string) {
    const text = await caller.exportText(documentId);
    const html = (await caller.exportFile(documentId, "html")).toString();
    const parts = readParts(await caller.exportDocx(documentId));
    const xml = parts[MAIN_PART]!;
    const removeTags = (markup: string) => markup.replace(/<title>.*<\/title>|<[^>]*>/g, "");
    const media = Object.entries(parts)
      .filter(([name]) => name.startsWith("word/media/"))
      .map(([, data]) => data);
    const links = parts["word/_rels/document.xml.rels"]!.match(/https:\/\/\w+\.example/g);
    return {
      text: { shown: text, isMarked: /\[(reformatted|inserted|deleted)/.test(text) },
      html: {
        shown: JSON.stringify([removeTags(html), html.match(/(href|src)="[^"]*"/g)]),
        isMarked: html.includes("data-suggestion"),
      },
      docx: {
        shown: JSON.stringify([removeTags(xml), links, media]),
        isMarked: /<w:(ins|del|moveTo|moveFrom|rPrChange|pPrChange) /.test(xml),
      },
    };
  }

  const alice = createCaller({ sub: "alice" });
  const sam = createCaller({ sub: "sam", role: "suggester" });
  const failures: string[] = [];
  for (const [documentId, { index, length, attributes }] of Object.entries(SUGGESTIONS)) {
    await alice.requireSuccess("PUT", documentId, { content: { ops: CONTENT } });
    const original = await readExports(alice, documentId);
    const ops = [
      ...(index > 0 ? [{ retain: index }] : []),
      { retain: length, attributes: isControl ? { bold: true } : attributes },
    ];
    const { status } = await sam.sendEdit(documentId, 1, ops, { suggest: true });
    if (status >= 500) throw new Error(`The suggestion got status=${status}`);
    const suggested = await readExports(alice, documentId);
    const formats = (["text", "html", "docx"] as const).filter(
      (format) => suggested[format].shown !== original[format].shown && !suggested[format].isMarked,
    );
    if (formats.length > 0) failures.push(`a suggested ${documentId} changes ${formats.join(", ")} without a mark`);
  }
  return failures;
});

// In the control, the other user's suggestion is on another word.
testOpenBug("access-16: a tracked format names the user who suggested it", async ({ createCaller, isControl }) => {
  const TEXT = "The Seller is not liable.";

  const alice = createCaller({ sub: "alice", name: "Alice" });
  const sam = createCaller({ sub: "sam", name: "Sam", role: "suggester" });
  await alice.requireSuccess("PUT", "deal", { text: TEXT });
  const createFormat = (word: string, attributes: Attributes) => [
    { retain: TEXT.indexOf(word) },
    { retain: word.length, attributes },
  ];
  await alice.saveEdit("deal", 1, createFormat(isControl ? "Seller" : "not", { bold: true }), { suggest: true });
  // The first ID in ascending order gives the author. With random IDs, either user is named in half of the cases.
  await sam.saveEdit("deal", 2, createFormat("not", { strike: true, "format:zzzzzzzzz": "sam\tstrike\t\ttrue" }));

  const xml = readMainPart(await alice.exportDocx("deal"));
  const struckRun = xml.match(/<w:r>.*?<\/w:r>/g)!.find((run) => run.includes("<w:strike/>")) ?? "";
  return struckRun.includes('w:author="Alice"') && !struckRun.includes("Sam")
    ? ["the strikethrough that Sam suggested is a tracked change of Alice"]
    : [];
});

testOpenBug("word-14: a redline tracks exactly the new cells", async ({ api, isControl }) => {
  const createCellEnd = (path: string) => ({ insert: "\n", attributes: { cell: path } });
  /** Returns the number of cells in each row that remains once Word rejects the tracked rows and cells of `xml`. */
  const countRejectedCells = (xml: string) =>
    [...xml.matchAll(/<w:tr>.*?<\/w:tr>/gs)]
      .map(([row]) => row)
      .filter((row) => !/<w:trPr>(?:(?!<\/w:trPr>).)*<w:ins /s.test(row))
      .map(
        (row) =>
          row
            .split("<w:tc>")
            .slice(1)
            .filter((cell) => !cell.includes("<w:cellIns ")).length,
      )
      .filter((cellCount) => cellCount > 0);
  // Each case's last edit changes the line before the new cells. The control leaves it out.
  const cases: [name: string, body: string[], expectedCellCounts: number[], edits: Op[][]][] = [
    [
      "new table",
      [createParagraph("Fees apply"), createParagraph("End")],
      [],
      [
        [{ retain: 11 }, { insert: "Setup" }, createCellEnd("new/0/0"), { insert: "100" }, createCellEnd("new/0/1")],
        [{ retain: 10 }, { insert: " as follows:" }],
      ],
    ],
    [
      "new row",
      [
        createTable([
          ["Cost", "Buyer", "Seller"],
          ["Tax", "", ""],
        ]),
        createParagraph("End"),
      ],
      [3, 3],
      [
        [{ retain: 24 }, { insert: "Fee" }, createCellEnd("t1/9/0"), createCellEnd("t1/9/1"), createCellEnd("t1/9/2")],
        [{ retain: 22 }, { insert: "5" }],
      ],
    ],
  ];

  const failures: string[] = [];
  for (const [name, body, expectedCellCounts, edits] of cases) {
    const { id } = await api.importFile(createDocx(body));
    for (const ops of isControl ? edits.slice(0, 1) : edits) await api.submitEdit(id, ops);
    const redline = (await api.requireResponse("GET", `${id}/redline?from=1&format=docx`)).bytes;
    const cellCounts = countRejectedCells(readMainPart(redline));
    const rejectedRows = await api.exportRows((await api.importFile(redline)).id, "suggestions=rejected");
    const earlierRows = await api.exportRows(id, "seq=1");
    if (cellCounts.join() !== expectedCellCounts.join() || rejectedRows.join() !== earlierRows.join()) {
      failures.push(
        `${name}: untracked cells per row: expected [${expectedCellCounts.join()}], got [${cellCounts.join()}]; rows after reject all: expected [${earlierRows.join()}], got [${rejectedRows.join()}]`,
      );
    }
  }
  return failures;
});

testFixedBug("word-9: a row of an exact height prints text that was added to it", async ({ api, isControl }) => {
  const ADDED_TEXT =
    " dollars per month, plus all travel expenses at cost, and on any early exit a termination charge of 50000 dollars";

  const row = createRow(["Fee", "100"], `<w:trHeight w:val="300" w:hRule="${isControl ? "atLeast" : "exact"}"/>`);
  const { id } = await api.importFile(createDocx([createTable([row]), createParagraph("End")]));
  await api.submitEdit(id, [{ retain: "Fee\n100".length }, { insert: ADDED_TEXT }]);
  await api.requireSuccess("POST", `${id}/freeze`, { latest: true });
  if (!(await api.exportText(id)).includes("50000")) throw new Error("The text export lacks the inserted amount 50000");
  const printedText = await readPrintedText(await api.exportDocx(id));
  return printedText.includes("50000")
    ? []
    : [
        `the frozen version has "termination charge of 50000 dollars", and the PDF of its DOCX export reads "${printedText}"`,
      ];
});

// In the control, the document is created from text.
testOpenBug("reports-2-8: a right-to-left line keeps its direction", async ({ api, isControl }) => {
  /** "The company Alpha shall pay to Beta one hundred shekels." */
  const SENTENCE = "החברה Alpha תשלם ל Beta מאה שקלים.";
  const PLACEHOLDER = "[Translation]";

  const id = "translation";
  await api.requireSuccess(
    "PUT",
    id,
    isControl
      ? { text: `${PLACEHOLDER}\nSigned.\n` }
      : createDocx([createParagraph(PLACEHOLDER), createParagraph("Signed.")]),
  );
  await api.submitEdit(id, [{ insert: SENTENCE }, { delete: PLACEHOLDER.length }]);
  const html = (await api.exportFile(id, "html")).toString();
  const isHtmlRightToLeft = html.includes('dir="rtl"');
  const boxes = await readPrintedText(await api.exportDocx(id), "-bbox");
  const findLeftEdge = (word: string) => Number(new RegExp(`xMin="([\\d.]+)"[^>]*>[^<]*${word}`).exec(boxes)![1]);
  const isDocxRightToLeft = findLeftEdge("Alpha") > findLeftEdge("Beta");
  return isHtmlRightToLeft && isDocxRightToLeft
    ? []
    : [
        `expected a right-to-left line in both exports, got ${JSON.stringify({ isHtmlRightToLeft, isDocxRightToLeft })}`,
      ];
});

// In the control, only that paragraph's text is deleted.
testOpenBug("reports-2-9: adjacent tables stay apart", async ({ api, isControl }) => {
  const SEPARATOR_TEXT = "Limits";
  const file = createDocx([
    createParagraph("Fees"),
    createTable([["Setup", "10"]]),
    createParagraph(SEPARATOR_TEXT),
    createTable([["Cap", "20", "30"]]),
    createParagraph("Signed."),
  ]);

  const { id } = await api.importFile(file);
  const failures: string[] = [];
  const { text } = await api.readDocument(id);
  const seq = await api.submitEdit(id, [
    { retain: text.indexOf(SEPARATOR_TEXT) },
    { delete: SEPARATOR_TEXT.length + (isControl ? 0 : 1) },
  ]);
  const expectedRows = JSON.stringify(await api.exportRows(id));
  const savedFile = await saveWithLibreOffice(await api.exportDocx(id));
  const tableCount = readMainPart(savedFile).split("<w:tbl>").length - 1;
  if (tableCount !== 2) failures.push(`expected tableCount=2 in LibreOffice, got ${tableCount}`);
  const { untrackedCount } = await api.importReturnedDraft(id, savedFile, seq);
  const acceptedRows = JSON.stringify(await api.exportRows(id, "suggestions=accepted"));
  if (untrackedCount > 0 || acceptedRows !== expectedRows)
    failures.push(
      `unchanged returned draft: untrackedCount=${untrackedCount}, expected rows ${expectedRows}, got ${acceptedRows}`,
    );
  return failures;
});
