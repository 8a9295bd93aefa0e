import { type Caller, normalizeText } from "./support/caller.js";
import { testFixedBug, testOpenBug } from "./support/scenario.js";
import {
  createBookmark,
  createCell,
  createClause,
  createDeletion,
  createDocx,
  createField,
  createInsertion,
  createNoteMark,
  createNumbering,
  createParagraph,
  createReference,
  createRun,
  createTable,
  createTrackedMark,
} from "./support/word-builder.js";
import {
  changePart,
  CONTENT_TYPES_PART,
  MAIN_PART,
  modifyParts,
  RELATIONSHIP_NAMESPACE,
} from "./support/word-package.js";

/** Returns no message if `file` is imported, and its normalized text export equals `expectedText`. */
async function checkImportedText(api: Caller, id: string, file: Buffer, expectedText: string): Promise<string[]> {
  const { status, json } = await api.sendRequest("PUT", id, file);
  if (status === 400) return [`${id}: status=400, detail="${json.detail ?? ""}"`];
  const actualText = normalizeText((await api.exportText(id)).replaceAll("\u2028", "\n"));
  return actualText === expectedText ? [] : [`${id}: expected "${expectedText}", got "${actualText}"`];
}

testOpenBug("word-2: a tracked update of a reference keeps its number", async ({ api, isControl }) => {
  function createContract(result: string, hasNewClause: boolean) {
    const newClauses = hasNewClause ? [createClause(createInsertion("Audit"), createTrackedMark("ins"))] : [];
    const sentence =
      createRun("Subject to clause ") + createReference("_Ref1", result) + createRun(", the Buyer pays.");
    return createDocx([
      createClause("Scope"),
      ...newClauses,
      createClause(createBookmark("_Ref1", "Payment")),
      createParagraph(sentence),
    ]);
  }
  const EXPECTED = {
    accepted: "1. Scope / 2. Audit / 3. Payment / Subject to clause 3, the Buyer pays.",
    rejected: "1. Scope / 2. Payment / Subject to clause 2, the Buyer pays.",
  };
  // The control updates the field without tracking.
  const results: Record<string, string> = isControl
    ? { untracked: "3" }
    : {
        "del, ins": createDeletion("2") + createInsertion("3"),
        "ins, del": createInsertion("3") + createDeletion("2"),
      };

  const failures: string[] = [];
  for (const [order, result] of Object.entries(results)) {
    const file = createContract(result, true);
    const returned = await api.importFile(createContract("2", false));
    returned.omissionCodes = (await api.importReturnedDraft(returned.id, file)).omissionCodes;
    for (const [route, { id, omissionCodes }] of Object.entries({
      import: await api.importFile(file),
      "returned draft": returned,
    })) {
      for (const [resolution, expected] of Object.entries(EXPECTED)) {
        const actual = await api.exportResolvedText(id, resolution);
        if (actual !== expected)
          failures.push(`${route} (${order}), ${resolution}: got "${actual}", omissions=[${omissionCodes.join()}]`);
      }
    }
  }
  return failures;
});

testOpenBug(
  "word-12: a reference survives the rejection of the line in which its bookmark starts",
  async ({ api, isControl }) => {
    // Enter at the start of a bookmarked heading extends its bookmark over the new paragraph. The control's bookmark starts in the heading.
    const clauses = isControl
      ? [
          createClause(createInsertion("Audit"), createTrackedMark("ins")),
          createClause(createBookmark("_Ref1", "Payment")),
        ]
      : [
          createClause(
            `<w:bookmarkStart w:id="7" w:name="_Ref1"/>${createInsertion("Audit")}`,
            createTrackedMark("ins"),
          ),
          createClause(`${createRun("Payment")}<w:bookmarkEnd w:id="7"/>`),
        ];
    const sentence = createParagraph(
      createRun("See clause ") + createReference("_Ref1", isControl ? "3" : "2") + createRun("."),
    );
    const { id, omissionCodes } = await api.importFile(createDocx([createClause("Scope"), ...clauses, sentence]));
    await api.decideSuggestions(id, "reject");
    const expected = "1. Scope / 2. Payment / See clause 2.";
    const actual = await api.exportResolvedText(id, "rejected");
    return actual === expected || omissionCodes.length > 0
      ? []
      : [`reject all: expected "${expected}", got "${actual}", omissions=[]`];
  },
);

testOpenBug("word-8: a note is removed with its tracked mark", async ({ api, isControl }) => {
  const NOTE_TEXT = "Note to draft: the Seller also bears all taxes.";

  const failures: string[] = [];
  for (const [kind, trackRuns, decision] of [
    ["del", createDeletion, "accept"],
    ["ins", createInsertion, "reject"],
  ] as const) {
    // The control also tracks the note's body, as Word does.
    const note = isControl
      ? createParagraph(trackRuns(`<w:r><w:footnoteRef/></w:r>${createRun(` ${NOTE_TEXT}`)}`), createTrackedMark(kind))
      : NOTE_TEXT;
    const { id } = await api.importFile(
      createDocx(
        [createParagraph(createRun("The price is 100.") + trackRuns(createNoteMark(1))), createParagraph("End")],
        { footnotes: [note] },
      ),
    );
    await api.decideSuggestions(id, decision);
    const freezeResult = await api.tryFreeze(id);
    const expected = "The price is 100. / End";
    const actual = await api.exportResolvedText(id, "accepted");
    if (actual !== expected)
      failures.push(`${decision} w:${kind}: expected "${expected}", got "${actual}", freezeResult=${freezeResult}`);
  }
  return failures;
});

testOpenBug(
  "word-13: a tracked last paragraph mark moves no text between the body and the notes",
  async ({ api, isControl }) => {
    // The control tracks only the runs, and no last paragraph mark.
    const trackMark = (kind: string) => (isControl ? "" : createTrackedMark(kind));
    const FIRST_PARAGRAPH = createParagraph(createRun("The price is 100.") + createNoteMark(1));
    const EXPECTED = "The price is 100.[1] / English law applies. / [1] Net of tax.";
    const cases: [name: string, resolution: string, lastParagraph: string, note: string][] = [
      [
        "reject an insertion at the end of the body",
        "rejected",
        createParagraph(createRun("English law applies.") + createInsertion(" Courts of Paris."), trackMark("ins")),
        "Net of tax.",
      ],
      [
        "accept a deletion at the end of the body",
        "accepted",
        createParagraph(createRun("English law applies.") + createDeletion(" Courts of Paris."), trackMark("del")),
        "Net of tax.",
      ],
      [
        "reject an insertion at the end of a note",
        "rejected",
        createParagraph("English law applies."),
        createParagraph(
          `<w:r><w:footnoteRef/></w:r>${createRun(" Net of tax.")}${createInsertion(" And of fees.")}`,
          trackMark("ins"),
        ),
      ],
    ];

    const failures: string[] = [];
    for (const [name, resolution, lastParagraph, note] of cases) {
      const { id } = await api.importFile(createDocx([FIRST_PARAGRAPH, lastParagraph], { footnotes: [note] }));
      const actual = await api.exportResolvedText(id, resolution);
      if (actual !== EXPECTED) failures.push(`${name}: expected "${EXPECTED}", got "${actual}"`);
    }
    return failures;
  },
);

testOpenBug("word-19: text that the file does not display stays out of the contract", async ({ api, isControl }) => {
  const HIDDEN_TEXT = "900";
  // The control hides the same text with w:vanish.
  const hiddenRun = createRun(HIDDEN_TEXT, isControl ? "<w:vanish/>" : "");
  const cases: [name: string, body: string[]][] = [
    [
      "covered cell of a vertical merge",
      [
        createTable([
          [createCell("100", '<w:vMerge w:val="restart"/>'), "Setup"],
          [createCell(hiddenRun, "<w:vMerge/>"), "Support"],
        ]),
        createParagraph("End"),
      ],
    ],
    [
      "result of a SET field",
      [
        createParagraph(
          createField(`SET Floor "${HIDDEN_TEXT}"`, createBookmark("Floor", hiddenRun)) +
            createRun("The price is 1,000."),
        ),
      ],
    ],
  ];

  const failures: string[] = [];
  for (const [name, body] of cases) {
    const { id, omissionCodes } = await api.importFile(createDocx(body));
    const text = await api.exportResolvedText(id, "accepted");
    const isReported = omissionCodes.some((code) => !["fields", "bookmarks"].includes(code));
    if (text.includes(HIDDEN_TEXT) && !isReported)
      failures.push(
        `${name}: the file does not display "${HIDDEN_TEXT}", and the document reads "${text}", omissions=[${omissionCodes.join()}]`,
      );
  }
  return failures;
});

testOpenBug("word-20: a tracked paragraph mark after a run-in heading is a suggestion", async ({ api, isControl }) => {
  // The control has the heading and the text in one paragraph.
  const createRunInClause = (runs: string, mark: string) =>
    isControl
      ? [createClause(createRun("Term. ") + runs, mark)]
      : [createClause("Term. ", "<w:rPr><w:vanish/><w:specVanish/></w:rPr>"), createParagraph(runs, mark)];
  const cases: [name: string, resolution: string, body: string[], expected: string][] = [
    [
      "accept a deleted mark",
      "accepted",
      [...createRunInClause(createRun("Three years"), createTrackedMark("del")), createClause(", unless terminated.")],
      "1. Term. Three years, unless terminated. / 2. Law",
    ],
    [
      "reject an inserted clause",
      "rejected",
      [
        ...createRunInClause(createRun("Three years."), createTrackedMark("ins")),
        createClause(createInsertion("Renewal")),
      ],
      "1. Term. Three years. / 2. Law",
    ],
  ];

  const failures: string[] = [];
  for (const [name, resolution, body, expected] of cases) {
    const { id, omissionCodes } = await api.importFile(createDocx([...body, createClause("Law")]));
    const actual = await api.exportResolvedText(id, resolution);
    if (actual !== expected && omissionCodes.length === 0)
      failures.push(`${name}: expected "${expected}", got "${actual}", omissions=[]`);
  }
  return failures;
});

testFixedBug("word-16: a price list of 3,000 rows is imported", async ({ api, isControl }) => {
  const ROW_COUNT = isControl ? 500 : 3_000;
  const COLUMN_COUNT = 8;
  const FONT =
    '<w:rPr><w:rFonts w:ascii="Calibri" w:eastAsia="Times New Roman" w:hAnsi="Calibri" w:cs="Calibri"/><w:color w:val="000000"/></w:rPr>';
  const createBorder = (side: string) => `<w:${side} w:val="single" w:sz="4" w:space="0" w:color="auto"/>`;
  /** Returns a cell with the properties that Word gives one pasted from Excel. */
  const createPriceCell = (text: number) =>
    `<w:tc><w:tcPr><w:tcW w:w="1200" w:type="dxa"/><w:tcBorders><w:top w:val="nil"/><w:left w:val="nil"/>${createBorder("bottom")}${createBorder("right")}</w:tcBorders>` +
    `<w:shd w:val="clear" w:color="auto" w:fill="auto"/><w:noWrap/><w:vAlign w:val="bottom"/><w:hideMark/></w:tcPr><w:p w14:paraId="1A2B3C4D" w14:textId="77777777" w:rsidR="00A1B2C3" w:rsidRPr="00A1B2C3" w:rsidRDefault="00A1B2C3" w:rsidP="00A1B2C3">` +
    `<w:pPr><w:spacing w:after="0" w:line="240" w:lineRule="auto"/><w:jc w:val="right"/>${FONT}</w:pPr><w:r w:rsidRPr="00A1B2C3">${FONT}<w:t>${text}</w:t></w:r></w:p></w:tc>`;

  const rows = Array.from({ length: ROW_COUNT }, (_, row) =>
    Array.from({ length: COLUMN_COUNT }, (_, column) => createPriceCell(row * COLUMN_COUNT + column)),
  );
  const file = createDocx([createTable(rows), createParagraph("End")]);
  const { status, json } = await api.sendRequest("PUT", "prices", file);
  if (status === 201) return [];
  return [`status=${status}, detail=${json.detail ?? ""}`];
});

// In the control, each w:t has it too.
testFixedBug("reports-2-1: an inherited xml:space keeps spaces", async ({ api, isControl }) => {
  const EXPECTED_TEXT = "The Seller delivers 2 500 litre tanks.";
  const paragraph = createParagraph(
    createRun("The Seller delivers 2 ") + createRun("500", "<w:b/>") + createRun(" litre tanks."),
  );
  const file = modifyParts(createDocx([paragraph]), (entries) => {
    if (!isControl) entries[MAIN_PART] = entries[MAIN_PART]!.replaceAll(' xml:space="preserve"', "");
    entries[MAIN_PART] = entries[MAIN_PART]!.replace("<w:document ", '<w:document xml:space="preserve" ');
  });

  const failures = await checkImportedText(api, "import", file, EXPECTED_TEXT);
  const { id } = await api.importFile(createDocx([paragraph]));
  const { untrackedCount } = await api.importReturnedDraft(id, file);
  if (untrackedCount > 0)
    failures.push(
      `unchanged returned draft: untrackedCount=${untrackedCount}, text "${(await api.exportText(id)).trim()}"`,
    );
  return failures;
});

// In the control, they are equal.
testOpenBug("reports-2-2: a bound content control has its bound value", async ({ api, isControl }) => {
  const STORE_ID = "{0A1B2C3D-0000-4000-8000-000000000001}";

  function createBoundFile(cachedText: string, boundText: string) {
    const properties = `<w:id w:val="7"/><w:dataBinding w:xpath="/order[1]/price[1]" w:storeItemID="${STORE_ID}"/><w:text/>`;
    const control = `<w:sdt><w:sdtPr>${properties}</w:sdtPr><w:sdtContent>${createRun(cachedText)}</w:sdtContent></w:sdt>`;
    return modifyParts(
      createDocx([createParagraph(createRun("The price is ") + control + createRun(" euros."))]),
      (entries) => {
        const relationship = `<Relationship Id="data" Type="${RELATIONSHIP_NAMESPACE}/customXml" Target="../customXml/item1.xml"/>`;
        entries["word/_rels/document.xml.rels"] = entries["word/_rels/document.xml.rels"]!.replace(
          "</Relationships>",
          `${relationship}$&`,
        );
        entries["customXml/item1.xml"] = `<order><price>${boundText}</price></order>`;
        entries["customXml/itemProps1.xml"] =
          `<ds:datastoreItem ds:itemID="${STORE_ID}" xmlns:ds="http://schemas.openxmlformats.org/officeDocument/2006/customXml"/>`;
        entries["customXml/_rels/item1.xml.rels"] =
          `<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships"><Relationship Id="properties" Type="${RELATIONSHIP_NAMESPACE}/customXmlProps" Target="itemProps1.xml"/></Relationships>`;
        entries[CONTENT_TYPES_PART] = entries[CONTENT_TYPES_PART]!.replace(
          "</Types>",
          '<Override PartName="/customXml/itemProps1.xml" ContentType="application/vnd.openxmlformats-officedocument.customXmlProperties+xml"/></Types>',
        );
      },
    );
  }

  const file = createBoundFile(isControl ? "250" : "100", "250");
  const expectedText = "The price is 250 euros.";
  const failures = await checkImportedText(api, "import", file, expectedText);
  const { id } = await api.importFile(createBoundFile("100", "100"));
  const { untrackedCount, omissionCodes } = await api.importReturnedDraft(id, file);
  const acceptedText = await api.exportResolvedText(id, "accepted");
  if (acceptedText !== expectedText)
    failures.push(
      `returned draft: expected "${expectedText}", got "${acceptedText}", untrackedCount=${untrackedCount}, omissions=[${omissionCodes.join()}]`,
    );
  return failures;
});

// In the control, a run contains it.
testFixedBug("reports-2-3: a line break outside a run is kept", async ({ api, isControl }) => {
  const lineBreak = isControl ? "<w:r><w:br/></w:r>" : "<w:br/>";
  const file = createDocx([
    createParagraph(createRun("Notices go to Suite 12") + lineBreak + createRun("500 Example Street")),
  ]);

  return checkImportedText(api, "import", file, "Notices go to Suite 12 / 500 Example Street");
});

// In the control, it has one.
testFixedBug("reports-2-4: a second w:pPr applies", async ({ api, isControl }) => {
  const style = '<w:pStyle w:val="Normal"/>';
  const properties = `${isControl ? "" : `<w:pPr>${style}</w:pPr>`}<w:pPr>${style}${createNumbering()}</w:pPr>`;
  const file = createDocx([
    createClause("Delivery"),
    `<w:p>${properties}${createRun("Payment")}</w:p>`,
    createClause("Liability"),
  ]);

  return checkImportedText(api, "import", file, "1. Delivery / 2. Payment / 3. Liability");
});

// In the control, it is "false".
testFixedBug("reports-2-5: the value False disables a property", async ({ api, isControl }) => {
  const offValue = isControl ? "false" : "False";
  const createFile = (propertyName: string) =>
    createDocx([
      createParagraph(
        createRun("The Seller is ") +
          createRun("not ", `<w:${propertyName} w:val="${offValue}"/>`) +
          createRun("liable."),
      ),
    ]);

  return [
    ...(await checkImportedText(api, "vanish", createFile("vanish"), "The Seller is not liable.")),
    ...(await checkImportedText(api, "strike", createFile("strike"), "The Seller is not liable.")),
  ];
});

// In the control, the part exists.
testFixedBug("reports-2-6: a file that lacks an unused part is imported", async ({ api, isControl }) => {
  const EXPECTED_TEXT = "The lease ends on 31 May.";
  const file = modifyParts(createDocx([createParagraph(EXPECTED_TEXT)]), (entries) => {
    if (!isControl) delete entries["word/numbering.xml"];
  });

  return checkImportedText(api, "import", file, EXPECTED_TEXT);
});

// In the control, it has one.
testOpenBug("reports-2-7: a file without a content type for relationships is imported", async ({ api, isControl }) => {
  const file = modifyParts(createDocx([createClause("The lease ends on 31 May.")]), (entries) => {
    if (!isControl)
      entries[CONTENT_TYPES_PART] = entries[CONTENT_TYPES_PART]!.replace(/<Default Extension="rels"[^>]*>/, "");
  });

  return checkImportedText(api, "import", file, "1. The lease ends on 31 May.");
});

// In the control, the reference has only the switch \n.
testOpenBug("draft-2: an import keeps the text of a reference with the switches \\r and \\w", ({ api, isControl }) => {
  const clauses = [
    createClause("Part"),
    createClause("Fees", "", 1),
    createClause(createBookmark("_Ref1", "Rates"), "", 2),
  ];
  const [shownText, switches] = isControl ? ["(a)", "\\n"] : ["Section 1(a)", "\\r \\w"];
  const sentence = createParagraph(createRun("See ") + createReference("_Ref1", shownText, switches));
  const file = changePart(createDocx([...clauses, sentence]), "word/numbering.xml", (xml) =>
    xml.replace("%1.%2", "Section %2"),
  );
  return checkImportedText(api, "import", file, `1. Part / Section 1 Fees / (a) Rates / See ${shownText}`);
});
