import { type Attributes } from "../../src/node.js";
import { testFixedBug, testOpenBug } from "./support/scenario.js";
import {
  createBookmark,
  createCell,
  createClause,
  createDeletion,
  createDocx,
  createInsertion,
  createMove,
  createNumbering,
  createParagraph,
  createReference,
  createRow,
  createRun,
  createTable,
  createTrackedMark,
  formatRevision,
} from "./support/word-builder.js";
import { changePart, MAIN_PART } from "./support/word-package.js";

testOpenBug("word-1: a changed cell leaves the other values in their cells", async ({ api, isControl }) => {
  const HEADER_ROW = ["Cost", "Buyer", "Seller"];
  // Bob's insertion is from an earlier round, and still open.
  const createSchedule = (rows: string[][]) =>
    createDocx([
      createParagraph(createRun("Schedule ") + createInsertion("75")),
      createTable([HEADER_ROW, ...rows]),
      createParagraph("End"),
    ]);
  // The control changes the same cells, in rows where no cell equals another.
  const cases: [name: string, sentRows: string[][], returnedRows: string[][]][] = isControl
    ? [
        [
          "change a distinct amount",
          [
            ["Tax", "100", "200"],
            ["Fee", "30", "40"],
          ],
          [
            ["Tax", "50", "200"],
            ["Fee", "30", "40"],
          ],
        ],
        [
          "fill the only empty cell",
          [
            ["Tax", "", "200"],
            ["Fee", "30", "40"],
          ],
          [
            ["Tax", "50", "200"],
            ["Fee", "30", "40"],
          ],
        ],
      ]
    : [
        [
          "fill an empty cell",
          [
            ["Tax", "", ""],
            ["Fee", "", ""],
          ],
          [
            ["Tax", "50", ""],
            ["Fee", "", ""],
          ],
        ],
        [
          "change one of two equal amounts",
          [
            ["Tax", "100", "100"],
            ["Fee", "30", "40"],
          ],
          [
            ["Tax", "50", "100"],
            ["Fee", "30", "40"],
          ],
        ],
        [
          "change Yes to No",
          [
            ["Tax", "Yes", "No"],
            ["Fee", "No", "Yes"],
          ],
          [
            ["Tax", "No", "No"],
            ["Fee", "No", "Yes"],
          ],
        ],
        [
          "fill an empty cell with tracking, with text that Bob has inserted before",
          [["Tax", "", ""]],
          [["Tax", createInsertion("75"), ""]],
        ],
        [
          "swap two amounts",
          [
            ["Tax", "100", "200"],
            ["Fee", "30", "40"],
          ],
          [
            ["Tax", "200", "100"],
            ["Fee", "30", "40"],
          ],
        ],
      ];

  const failures: string[] = [];
  for (const [name, sentRows, returnedRows] of cases) {
    const { id } = await api.importFile(createSchedule(sentRows));
    const { omissionCodes } = await api.importReturnedDraft(id, createSchedule(returnedRows));
    if (omissionCodes.length > 0) continue;
    await api.decideSuggestions(id, "accept");
    const freezeResult = await api.tryFreeze(id);
    const expected = [HEADER_ROW, ...returnedRows].map((row) => row.join("|").replace(/<[^>]*>/g, "")).join(" / ");
    const actual = (await api.exportRows(id)).join(" / ");
    if (actual !== expected)
      failures.push(`${name}: expected "${expected}", got "${actual}", freezeResult=${freezeResult}`);
  }
  return failures;
});

testOpenBug("word-3: inserted text keeps its bookmarks", async ({ api, isControl }) => {
  const createSentence = (number: string) =>
    createParagraph(createRun("See clause ") + createReference("_Ref1", number) + createRun("."));
  const createClauses = (title: string) => [
    createClause("Scope"),
    createClause(createBookmark("_Ref1", title)),
    createClause("Term"),
    createSentence("2"),
  ];
  const createNotice = (period: string, result: string) => [
    createParagraph(createRun("Notice period: ") + createBookmark("Notice", period)),
    createParagraph(createRun("Give ") + createReference("Notice", result, "\\h") + createRun(" of notice.")),
  ];
  // The control inserts between bookmarked characters that stay.
  const cases: [name: string, sentBody: string[], returnedBody: string[], expected: string][] = isControl
    ? [
        [
          "extend the title",
          createClauses("Payment terms"),
          createClauses(createRun("Payment ") + createInsertion("and fee ") + createRun("terms")),
          "1. Scope / 2. Payment and fee terms / 3. Term / See clause 2.",
        ],
        [
          "extend the period",
          createNotice("30 days", "30 days"),
          createNotice(createRun("30 ") + createInsertion("business ") + createRun("days"), "30 business days"),
          "Notice period: 30 business days / Give 30 business days of notice.",
        ],
      ]
    : [
        [
          "change a number that a reference repeats",
          createNotice("30 days", "30 days"),
          createNotice(createDeletion("30") + createInsertion("60") + createRun(" days"), "60 days"),
          "Notice period: 60 days / Give 60 days of notice.",
        ],
        [
          "rename the clause",
          createClauses("Payment"),
          createClauses(createDeletion("Payment") + createInsertion("Fees")),
          "1. Scope / 2. Fees / 3. Term / See clause 2.",
        ],
        [
          "move the clause",
          createClauses("Payment"),
          [
            createClause("Scope"),
            createClause(createMove("moveFrom", "Payment"), createTrackedMark("moveFrom")),
            createClause("Term"),
            createClause(createBookmark("_Ref1", createMove("moveTo", "Payment")), createTrackedMark("moveTo")),
            createSentence("3"),
          ],
          "1. Scope / 2. Term / 3. Payment / See clause 3.",
        ],
      ];

  const failures: string[] = [];
  for (const [name, sentBody, returnedBody, expected] of cases) {
    const { id } = await api.importFile(createDocx(sentBody));
    const { omissionCodes } = await api.importReturnedDraft(id, createDocx(returnedBody));
    await api.decideSuggestions(id, "accept");
    const freezeResult = await api.tryFreeze(id);
    const actual = await api.exportResolvedText(id, "accepted");
    if (actual !== expected && omissionCodes.length === 0)
      failures.push(`${name}: expected "${expected}", got "${actual}", freezeResult=${freezeResult}`);
  }
  return failures;
});

testOpenBug("word-4: a changed reference is a suggestion", async ({ api, isControl }) => {
  function createContract(reference: string, newClauses: string[] = []) {
    return createDocx([
      createClause(createBookmark("_Ref0", "Scope")),
      createClause(createBookmark("_Ref1", "Indemnity")),
      createClause("Term"),
      ...newClauses,
      createParagraph(createRun("The cap does not apply to clause ") + reference + createRun(".")),
    ]);
  }
  // The control makes the same changes outside the field, or names a clause that was sent.
  const cases: [name: string, file: Buffer, expectedSuffix: string][] = isControl
    ? [
        [
          "tracked text after the field",
          createContract(createReference("_Ref1", "2") + createInsertion(" or 3")),
          "clause 2 or 3.",
        ],
        ["field names a sent clause", createContract(createReference("_Ref0", "1")), "clause 1."],
      ]
    : [
        [
          "tracked text within the field's result",
          createContract(createReference("_Ref1", createRun("2") + createInsertion(" or 3"))),
          "clause 2 or 3.",
        ],
        ["number overtyped in the field's result", createContract(createReference("_Ref1", "3")), "clause 3."],
        [
          "field names a new clause",
          createContract(createReference("_Ref2", "4"), [
            createClause(createBookmark("_Ref2", createInsertion("Publicity")), createTrackedMark("ins")),
          ]),
          "clause 4.",
        ],
      ];

  const failures: string[] = [];
  for (const [name, file, expectedSuffix] of cases) {
    const { id } = await api.importFile(createContract(createReference("_Ref1", "2")));
    const { omissionCodes, trackedCount, untrackedCount } = await api.importReturnedDraft(id, file);
    const actual = await api.exportResolvedText(id, "accepted");
    if (!actual.endsWith(expectedSuffix) && omissionCodes.length === 0) {
      failures.push(
        `${name}: the file reads "${expectedSuffix}", got "${actual}", trackedCount=${trackedCount}, untrackedCount=${untrackedCount}, omissions=[]`,
      );
    }
  }
  return failures;
});

testOpenBug("word-5: a changed clause number is a suggestion", async ({ api, isControl }) => {
  const HEADING = '<w:pStyle w:val="Heading1"/>';
  const createContract = (style: string, paymentProperties: string) =>
    createDocx([
      createParagraph("Scope", style + createNumbering()),
      createParagraph("Payment", paymentProperties),
      createParagraph("Term", style + createNumbering()),
      createParagraph("End"),
    ]);
  const trackChange = (style: string, properties: string) =>
    `${style}${properties}<w:pPrChange ${formatRevision("Bob")}><w:pPr>${style}${createNumbering()}</w:pPr></w:pPrChange>`;
  // The control removes the number of a line that is no heading, which changes its `block`.
  const cases: [name: string, style: string, returnedProperties: string, expected: string][] = isControl
    ? [["tracked removal of a paragraph's number", "", trackChange("", ""), "1. Scope / Payment / 2. Term / End"]]
    : [
        [
          "tracked removal of a heading's number",
          HEADING,
          trackChange(HEADING, ""),
          "1. Scope / Payment / 2. Term / End",
        ],
        ["untracked removal of a heading's number", HEADING, HEADING, "1. Scope / Payment / 2. Term / End"],
        [
          "tracked move to another list",
          "",
          trackChange("", createNumbering(2)),
          "1. Scope / (A) Payment / 2. Term / End",
        ],
        ["tracked restart at 1", "", trackChange("", createNumbering(3)), "1. Scope / 1. Payment / 2. Term / End"],
      ];

  const failures: string[] = [];
  for (const [name, style, returnedProperties, expected] of cases) {
    const { id } = await api.importFile(createContract(style, style + createNumbering()));
    const { omissionCodes, trackedCount, untrackedCount } = await api.importReturnedDraft(
      id,
      createContract(style, returnedProperties),
    );
    const actual = await api.exportResolvedText(id, "accepted");
    if (actual !== expected && omissionCodes.length === 0)
      failures.push(
        `${name}: expected "${expected}", got "${actual}", suggestionCount=${trackedCount + untrackedCount}, omissions=[]`,
      );
  }
  if (!isControl) {
    const { id } = await api.importFile(createDocx([createParagraph("The Seller is not liable.")]));
    const whiteRun = createRun(
      "not",
      `<w:color w:val="FFFFFF"/><w:rPrChange ${formatRevision("Bob")}><w:rPr/></w:rPrChange>`,
    );
    const { omissionCodes, trackedCount } = await api.importReturnedDraft(
      id,
      createDocx([createParagraph(createRun("The Seller is ") + whiteRun + createRun(" liable."))]),
    );
    if (trackedCount === 0 && omissionCodes.length === 0)
      failures.push("tracked change of a word's color to white: trackedCount=0, omissions=[]");
  }
  return failures;
});

testFixedBug("word-10: a changed number in a footer is reported", async ({ api, isControl }) => {
  const createContract = (footer: string) =>
    createDocx([createParagraph("The price is stated below.")], {
      footers: { bottom: createParagraph(footer) },
      section: '<w:footerReference w:type="default" r:id="bottom"/>',
    });
  // The control changes a letter.
  const cases: [name: string, sentFooter: string, returnedFooter: string][] = isControl
    ? [["currency", "Liability cap: USD 1,000,000", "Liability cap: EUR 1,000,000"]]
    : [
        ["amount", "Liability cap: USD 1,000,000", "Liability cap: USD 9,000,000"],
        [
          "tracked date",
          "Valid until 2027-03-31",
          createRun("Valid until ") + createDeletion("2027-03-31") + createInsertion("2029-12-31"),
        ],
        ["currency sign", "All amounts in $", "All amounts in €"],
      ];

  const failures: string[] = [];
  for (const [name, sentFooter, returnedFooter] of cases) {
    const { id } = await api.importFile(createContract(sentFooter));
    const { omissionCodes } = await api.importReturnedDraft(id, createContract(returnedFooter));
    if (omissionCodes.length === 0)
      failures.push(
        `${name}: the footer "${sentFooter}" came back changed, expected changed_headers, got omissions=[]`,
      );
  }
  return failures;
});

testOpenBug("word-15: a tracked deletion of a second round keeps its author", async ({ api, isControl }) => {
  const firstParagraph = createParagraph(
    createRun("The Buyer shall ") + createDeletion(isControl ? "never " : "not ") + createRun("pay."),
  );
  const { id } = await api.importFile(createDocx([firstParagraph, createParagraph("The Seller shall not sue.")]));
  const { trackedCount, untrackedCount } = await api.importReturnedDraft(
    id,
    createDocx([
      firstParagraph,
      createParagraph(createRun("The Seller shall ") + createDeletion("not ") + createRun("sue.")),
    ]),
  );
  const names = (await api.listSuggestions(id)).map((suggestion) => suggestion.name);
  return names.join() === "Bob,Bob"
    ? []
    : [
        `expected two suggestions of Bob, got [${names.join()}], trackedCount=${trackedCount}, untrackedCount=${untrackedCount}`,
      ];
});

testOpenBug("word-17: a second user's upload of one draft adds nothing", async ({ api, createCaller, isControl }) => {
  const { id } = await api.importFile(createDocx([createParagraph("The fee is 100 dollars.")]));
  const file = createDocx([
    createParagraph(createRun("The fee is ") + createDeletion("100") + createInsertion("250") + createRun(" dollars.")),
  ]);
  await api.importReturnedDraft(id, file);
  // The control repeats the upload as the same user. A refusal of the repetition is a safe answer.
  await createCaller({ sub: isControl ? "alice" : "carol" }).sendRequest("POST", `${id}/suggestions?seq=1`, file);
  const expected = "The fee is 250 dollars.";
  const actual = await api.exportResolvedText(id, "accepted");
  const insertedTexts = (await api.listSuggestions(id)).map(
    (suggestion) => `${suggestion.name}: ${suggestion.insertedText}`,
  );
  return actual === expected
    ? []
    : [`expected "${expected}", got "${actual}" from suggestions [${insertedTexts.join()}]`];
});

testOpenBug("word-18: a tracked row's covered cells are part of its suggestion", async ({ api, isControl }) => {
  // The control has an ordinary empty cell in the position of each covered one.
  type CellContent = [text: string, properties?: string];
  const SPANNING_CELLS: CellContent[] = isControl
    ? [["Total"], [""], ["9"]]
    : [["Total", '<w:gridSpan w:val="2"/>'], ["9"]];
  const [MERGE_START, MERGE_CONTINUATION] = isControl ? ["", ""] : ['<w:vMerge w:val="restart"/>', "<w:vMerge/>"];
  function createTrackedRow(kind: string, cells: CellContent[]) {
    const trackRuns = kind === "ins" ? createInsertion : createDeletion;
    return createRow(
      cells.map(([text, properties]) =>
        createCell(createParagraph(text && trackRuns(text), createTrackedMark(kind)), properties),
      ),
      `<w:${kind} ${formatRevision("Bob")}/>`,
    );
  }
  const createSchedule = (rows: (string | string[])[]) => createDocx([createTable(rows), createParagraph("End")]);

  const failures: string[] = [];
  const checkRows = async (name: string, id: string, resolution: string, expectedFile: Buffer) => {
    const expected = await api.exportRows((await api.importFile(expectedFile)).id);
    const actual = await api.exportRows(id, `suggestions=${resolution}`);
    if (actual.join() !== expected.join())
      failures.push(`${name}: expected "${expected.join(" / ")}", got "${actual.join(" / ")}"`);
  };
  const firstRow = [createCell("Fees", MERGE_START), "Setup", "5"];
  const lastRow = [createCell("", MERGE_CONTINUATION), "Support", "7"];
  const { id } = await api.importFile(createSchedule([firstRow, lastRow]));
  await api.importReturnedDraft(
    id,
    createSchedule([firstRow, createTrackedRow("ins", [["", MERGE_CONTINUATION], ["Audit"], ["9"]]), lastRow]),
  );
  await checkRows(
    "returned draft, accept a row inserted within a vertical merge",
    id,
    "accepted",
    createSchedule([firstRow, [createCell("", MERGE_CONTINUATION), "Audit", "9"], lastRow]),
  );
  for (const [kind, resolution] of [
    ["ins", "rejected"],
    ["del", "accepted"],
  ] as const) {
    const imported = await api.importFile(
      createSchedule([["a", "b", "c"], createTrackedRow(kind, SPANNING_CELLS), ["d", "e", "f"]]),
    );
    await checkRows(
      `import, w:${kind} row with gridSpan, ${resolution}`,
      imported.id,
      resolution,
      createSchedule([
        ["a", "b", "c"],
        ["d", "e", "f"],
      ]),
    );
  }
  return failures;
});

// The control's table has 100 rows.
testFixedBug(
  "limits-6: a sorted table hides no tracked change of the body",
  async ({ api, createCaller, isControl }) => {
    const clauses = Array.from(
      { length: 80 },
      (_, index) => `Clause ${index + 1} binds both parties for ${index + 3} days.\n`,
    );
    const body = `The buyer shall not assign this agreement.\n${clauses.join("")}`;
    const rows = Array.from({ length: isControl ? 100 : 1000 }, (_, index) => [
      `Asset ${1000 + index}`,
      `Serial ${(1_000_003 * (index + 1)) % 8_999_993}`,
      `Site ${(index * 137) % 499}`,
      `EUR ${10_000 + ((index * 48_271) % 89_989)}`,
    ]);
    const createContent = (tableRows: string[][]) => ({
      ops: [
        { insert: body },
        ...tableRows.flatMap((cells, rowIndex) =>
          cells.flatMap((text, columnIndex) => [
            { insert: text },
            { insert: "\n", attributes: { cell: `t/r${rowIndex}/c${columnIndex}` } },
          ]),
        ),
        { insert: "End\n" },
      ],
    });
    await api.requireSuccess("PUT", "sent", { content: createContent(rows) });
    await api.requireSuccess("PUT", "word", {
      content: createContent(rows.toSorted((left, right) => left[3]!.localeCompare(right[3]!))),
    });
    await createCaller({ sub: "sam", name: "Sam" }).saveEdit(
      "word",
      1,
      [{ retain: body.indexOf("not ") }, { delete: 4 }],
      { suggest: true },
    );
    await api.importReturnedDraft("sent", await api.exportDocx("word"));
    const suggestions = await api.listSuggestions("sent");
    return [
      ...(suggestions.some(({ name, deletedText }) => name.includes("Sam") && deletedText === "not ")
        ? []
        : ["Sam's tracked deletion is no suggestion of Sam"]),
      ...(suggestions.some(({ deletedText }) => deletedText.includes("Clause 20 "))
        ? ["unchanged clauses are suggested for deletion"]
        : []),
    ];
  },
);

// In the control, the first import and its restore are left out.
testOpenBug(
  "features-6: an import after a restore saves what its answer counts",
  async ({ createCaller, isControl }) => {
    const ann = createCaller({ sub: "ann", role: "editor", history: true });
    const sam = createCaller({ sub: "sam", name: "Sam Seller" });
    for (const id of ["deal", "word"]) await ann.requireSuccess("PUT", id, { text: "Liability is limited.\n" });
    await sam.requireSuccess("POST", "word/edits", {
      clientId: "c",
      clientSeq: 1,
      baseSeq: 1,
      suggest: true,
      delta: { ops: [{ retain: 13 }, { insert: "not " }] },
    });
    const file = await sam.exportDocx("word");
    if (!isControl) {
      const { seq } = await ann.requireSuccess("POST", "deal/suggestions?seq=1", file, {
        "idempotency-key": "first-import",
      });
      await ann.requireSuccess("POST", "deal/restore", { seq: 1, baseSeq: seq });
    }
    const answer = await ann.sendRequest("POST", "deal/suggestions?seq=1", file, {
      "idempotency-key": "second-import",
    });
    const { suggestions } = await ann.requireSuccess("GET", "deal/suggestions");
    const isHonest =
      answer.status !== 200 ||
      answer.json.trackedCount === suggestions.length ||
      Object.keys(answer.json).length > 4 ||
      answer.json.omissions.length > 0;
    return isHonest
      ? []
      : [
          `the second import answered 200 with trackedCount=${answer.json.trackedCount}, but the document has suggestionCount=${suggestions.length}`,
        ];
  },
);

// In the control, his name stays the same.
testOpenBug(
  "features-7: an author's new display name changes no returned draft",
  async ({ createCaller, isControl }) => {
    const ann = createCaller({ sub: "ann", role: "editor", history: true });
    const failures: string[] = [];
    const earlierBob = createCaller({ sub: "bob", name: "Bob Ray", role: "editor" });
    const laterBob = createCaller({ sub: "bob", name: isControl ? "Bob Ray" : "Robert Ray", role: "editor" });
    async function sendDraft(id: string) {
      await ann.requireSuccess("PUT", id, { text: "Pay 100 now.\nEnglish law governs.\n" });
      await earlierBob.saveEdit(id, 1, [{ retain: 4 }, { insert: "USD " }], { suggest: true });
      return ann.exportDocx(id);
    }
    const unchangedFile = await sendDraft("unchanged");
    await laterBob.saveEdit("unchanged", 2, [{ insert: "Terms\n" }]);
    const answer = await ann.requireSuccess("POST", "unchanged/suggestions?seq=2", unchangedFile);
    const { suggestions } = await ann.requireSuccess("GET", "unchanged/suggestions");
    if (answer.trackedCount + answer.untrackedCount > 0)
      failures.push(
        `the unchanged file gave ${JSON.stringify(suggestions.map(({ name, insertedText, deletedText }) => `${name}: +${insertedText} -${deletedText}`))}`,
      );

    const changedFile = changePart(await sendDraft("repeated"), MAIN_PART, (xml) => xml.replace("English", "French"));
    const first = await ann.requireSuccess("POST", "repeated/suggestions?seq=2", changedFile, {
      "idempotency-key": "key-1",
    });
    await laterBob.saveEdit("repeated", first.seq, [{ insert: "Terms\n" }]);
    const repeated = await ann.sendRequest("POST", "repeated/suggestions?seq=2", changedFile, {
      "idempotency-key": "key-1",
    });
    if (repeated.json.seq !== first.seq)
      failures.push(
        `the import was saved as seq=${first.seq}, but its repetition got ${repeated.status} ${repeated.json.code ?? ""}`,
      );
    return failures;
  },
);

// In the control, the editor has made it italic.
testOpenBug(
  "features-15: a later equal format does not block a suggester's draft",
  async ({ createCaller, isControl }) => {
    const TEXT = "The Seller is not liable.\nEnglish law governs.\n";
    const createFormat = (attributes: Attributes) => [{ retain: TEXT.indexOf("not") }, { retain: 3, attributes }];
    const ann = createCaller({ sub: "ann" });
    const sam = createCaller({ sub: "sam", role: "suggester", historyFrom: 1 });
    // A second document stands for the other side's Word.
    for (const id of ["deal", "word"]) await ann.requireSuccess("PUT", id, { text: TEXT });
    await sam.saveEdit(
      "word",
      1,
      [...createFormat({ bold: true }), { retain: " liable.\n".length }, { insert: "French" }, { delete: 7 }],
      { suggest: true },
    );
    const file = await sam.exportDocx("word");
    await ann.saveEdit("deal", 1, createFormat(isControl ? { italic: true } : { bold: true }));
    const first = await sam.sendRequest("POST", "deal/suggestions?seq=1", file, { "idempotency-key": "first-import" });
    if (first.status === 200)
      return (await ann.requireSuccess("GET", "deal/suggestions")).suggestions.some(
        ({ insertedText }) => insertedText === "French",
      )
        ? []
        : ["the import was saved without the replacement"];
    await ann.saveEdit("deal", 2, createFormat({ bold: null }));
    const second = await sam.sendRequest("POST", "deal/suggestions?seq=1", file, {
      "idempotency-key": "second-import",
    });
    return [
      `the whole draft got ${first.status} ${first.json.code ?? ""}; after the editor removed the format, a new import got ${second.status} ${second.json.code ?? ""}`,
    ];
  },
);

// In the control, the file keeps the suggestion.
testOpenBug("review-5: a draft that rejects a sent suggestion returns the original", async ({ api, isControl }) => {
  await api.requireSuccess("PUT", "deal", { text: "The term is 24 months, at least.\n" });
  const seq = await api.saveEdit("deal", 1, [{ retain: 12 }, { insert: "36 months" }, { delete: 9 }], {
    suggest: true,
  });
  const file = isControl ? await api.exportDocx("deal") : await api.exportDocx("deal", "suggestions=rejected");
  await api.importReturnedDraft("deal", file, seq);
  await api.decideSuggestions("deal", "reject", "alice");
  const actual = await api.exportResolvedText("deal", "accepted");
  return actual === "The term is 24 months, at least." ? [] : [actual];
});

// In the control, the first file is not imported.
testOpenBug("review-10: a corrected copy of a returned draft adds only its correction", async ({ api, isControl }) => {
  const createContract = (months: string, law: string) =>
    createDocx([createParagraph(createRun("The term is ") + months + createRun(" months.")), createParagraph(law)]);
  const { id } = await api.importFile(createContract(createRun("24"), "English law."));
  const months = createDeletion("24") + createInsertion("12");
  if (!isControl) await api.importReturnedDraft(id, createContract(months, "English law."));
  await api.importReturnedDraft(id, createContract(months, "French law."));
  const actual = await api.exportResolvedText(id, "accepted");
  return actual === "The term is 12 months. / French law." ? [] : [actual];
});
