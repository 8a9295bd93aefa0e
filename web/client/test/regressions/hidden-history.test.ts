import { type Caller } from "./support/caller.js";
import { testFixedBug } from "./support/scenario.js";

// In the control, the threads are on the first permitted version.
testFixedBug(
  "access-1: a thread on a hidden version confirms no guess of its text",
  async ({ createCaller, isControl }) => {
    const HIDDEN_TEXT = "We would accept USD 4,100,000 if pressed. ";
    const PREFIX = "Price. ";
    const NEXT_WORD = "The ";
    const ALPHABET = Array.from({ length: 95 }, (_, index) => String.fromCharCode(32 + index));

    /** Returns the text that preceded NEXT_WORD in version `threadSeq`, as far as the ranges of `reader`'s threads show it. */
    async function recoverText(reader: Caller, documentId: string, threadSeq: number, isSuggester: boolean) {
      const end = PREFIX.length + HIDDEN_TEXT.length + 1;
      let knownText = NEXT_WORD.charAt(0);
      while (knownText.length <= HIDDEN_TEXT.length) {
        const range = isControl
          ? { start: PREFIX.length, end: PREFIX.length + 1 }
          : { start: end - knownText.length - 1, end };
        const thread = await reader.sendRequest("POST", `${documentId}/comments`, {
          seq: threadSeq,
          ...range,
          text: "?",
          private: true,
        });
        if (thread.status >= 400 && thread.status < 500) break;
        if (thread.status !== 201) throw new Error(`POST /comments returned status=${thread.status}`);
        const guesses = ALPHABET.map((character) => `${character}${knownText}§`).join("");
        const { seq } = await reader.readDocument(documentId);
        // baseSeq lacks the last entry, because only a concurrent HTTP edit is searched for quotes.
        const guessSeq = await reader.saveEdit(documentId, seq - 1, [{ retain: PREFIX.length }, { insert: guesses }], {
          suggest: isSuggester,
        });
        const { start, end: threadEnd } = (await reader.requireSuccess("GET", `${documentId}/comments`)).comments.find(
          ({ id }) => id === thread.json.id,
        )!;
        const { text } = await reader.readDocument(documentId);
        await reader.saveEdit(documentId, guessSeq, [{ retain: PREFIX.length }, { delete: guesses.length }]);
        await reader.requireSuccess("DELETE", `${documentId}/comments/${thread.json.id}`);
        if (start === threadEnd) break;
        knownText = text.charAt(start) + knownText;
      }
      return knownText.slice(0, -1);
    }

    const alice = createCaller({ sub: "alice" });
    const failures: string[] = [];
    const readers = {
      "editor-from": { role: "editor", historyFrom: 2 },
      "editor-without-history": { role: "editor" },
      "suggester-from": { role: "suggester", historyFrom: 2 },
    };
    for (const [documentId, claims] of Object.entries(readers)) {
      await alice.requireSuccess("PUT", documentId, {
        text: `${PREFIX}${HIDDEN_TEXT}${NEXT_WORD}price is USD 5,000,000.`,
      });
      await alice.saveEdit(documentId, 1, [{ retain: PREFIX.length }, { delete: HIDDEN_TEXT.length }]);
      const sam = createCaller({ sub: "sam", side: "Seller", ...claims });
      const isSuggester = claims.role === "suggester";
      if ((await sam.sendRequest("GET", `${documentId}?seq=1`)).status !== 403)
        throw new Error("The token may read seq=1");
      // The word after the hidden text is deleted once the document is shared: by the reader, or by an editor for a suggester.
      await (isSuggester ? alice : sam).saveEdit(documentId, 2, [
        { retain: PREFIX.length },
        { delete: NEXT_WORD.length },
      ]);
      const recoveredText = await recoverText(sam, documentId, isControl ? 2 : 1, isSuggester);
      if (recoveredText.length >= 8 && HIDDEN_TEXT.endsWith(recoveredText))
        failures.push(`${documentId} recovered ${JSON.stringify(recoveredText)}`);
    }
    return failures;
  },
);

// In the control, the threads are on the first permitted version.
testFixedBug(
  "features-16: a thread that ends in hidden text confirms no guess",
  async ({ createCaller, isControl }) => {
    const VISIBLE_TEXT = "The price is 100 million";
    const NOTE = " (we would take 80)";
    const ALPHABET = " ()0123456789abcdefghijklmnopqrstuvwxyz".split("");
    const ann = createCaller({ sub: "ann" });
    const failures: string[] = [];
    for (const role of ["editor", "suggester"]) {
      const id = `deal-${role}`;
      const sam = createCaller({ sub: "sam", role, side: "Seller", historyFrom: 2 });
      const suggest = role === "suggester";
      await ann.requireSuccess("PUT", id, { text: `${VISIBLE_TEXT}${NOTE}.\nEnglish law governs this agreement.\n` });
      await ann.saveEdit(id, 1, [{ retain: VISIBLE_TEXT.length }, { delete: NOTE.length }]);
      if ((await sam.sendRequest("GET", `${id}?seq=1`)).status !== 403)
        throw new Error("The token with historyFrom=2 can read seq=1");

      // The visible text beside the note must be deleted. A suggester needs an acceptance for that.
      const seq = await sam.saveEdit(id, 2, [{ delete: VISIBLE_TEXT.length }], { suggest });
      if (suggest) await ann.requireSuccess("POST", `${id}/suggestions/accept`, { seq, all: true });
      let revealed = "";
      while (revealed.length < NOTE.length) {
        const end = VISIBLE_TEXT.length + revealed.length + 1;
        const thread = await sam.sendRequest("POST", `${id}/comments`, {
          seq: isControl ? 2 : 1,
          start: 0,
          end,
          text: "Note",
          private: true,
        });
        if (thread.status !== 201) break;
        // The owner searches only an edit that is concurrent with another, so each has baseSeq=2.
        await sam.saveEdit(
          id,
          2,
          [{ insert: ALPHABET.map((character) => `${VISIBLE_TEXT}${revealed}${character}|`).join("") }],
          { suggest },
        );
        const range = (await sam.requireSuccess("GET", `${id}/comments`)).comments.find(
          (listed) => listed.id === thread.json.id,
        )!;
        const { text } = await sam.readDocument(id);
        if (range.end - range.start !== end) break;
        revealed += text.charAt(range.end - 1);
      }
      if (revealed.length > 1 && NOTE.startsWith(revealed))
        failures.push(`role=${role} with historyFrom=2 read the text that seq=2 deleted: "${revealed}"`);
    }
    return failures;
  },
);

// In the control, no guess is correct.
testFixedBug(
  "access-12: a suggestion's status confirms no guess of a removed link",
  async ({ createCaller, isControl }) => {
    const createLink = (number: number) => `https://dataroom.example/bids/${number}`;

    const alice = createCaller({ sub: "alice" });
    await alice.requireSuccess("PUT", "deal", {
      content: {
        ops: [{ insert: "Bid", attributes: { link: createLink(isControl ? 0 : 17) } }, { insert: " Terms.\n" }],
      },
    });
    await alice.saveEdit("deal", 1, [{ delete: 4 }]);
    const sam = createCaller({ sub: "sam", role: "suggester" });
    const guessesByStatus = new Map<number, number[]>();
    for (let number = 1; number <= 30; number++) {
      const { status } = await sam.sendEdit("deal", 1, [{ retain: 1, attributes: { link: createLink(number) } }], {
        suggest: true,
      });
      if (status >= 500) throw new Error(`The suggestion got status=${status}`);
      guessesByStatus.set(status, [...(guessesByStatus.get(status) ?? []), number]);
    }
    return guessesByStatus.size === 1 ? [] : [`the guesses by status are ${JSON.stringify([...guessesByStatus])}`];
  },
);

// In the control, that user has not written.
testFixedBug(
  "access-13: a forged mark names no author from before historyFrom",
  async ({ createCaller, isControl }) => {
    const alice = createCaller({ sub: "alice" });
    const adviser = createCaller({ sub: "user-17", name: "Ivy Cole, insolvency counsel" });
    await alice.requireSuccess("PUT", "deal", { text: "Terms." });
    await (isControl ? alice : adviser).saveEdit("deal", 1, [{ insert: "Final " }]);
    const historyFrom = await alice.saveEdit("deal", 2, [{ insert: "1. " }]);
    const sam = createCaller({ sub: "sam", role: "editor", historyFrom });
    if (JSON.stringify(await sam.requireSuccess("GET", "deal/authors")).includes("Ivy"))
      throw new Error("GET /authors has the hidden author");
    await sam.sendEdit(
      "deal",
      historyFrom,
      Array.from({ length: 100 }, (_, number) => ({ insert: "x", attributes: { ins: `a:user-${number}` } })),
    );
    const { suggestions } = await sam.requireSuccess("GET", "deal/suggestions");
    return suggestions
      .filter(({ author, name }) => name !== author)
      .map(({ author, name }) => `GET /suggestions shows that ${author} is an earlier author, named "${name}"`);
  },
);

// In the control, the tag names the current version.
testFixedBug(
  "assumptions-1: the tag of a future version gets no 304, and so no resume token",
  async ({ api, createCaller, isControl }) => {
    await api.requireSuccess("PUT", "deal", { text: "The price is open." });
    const generation = (await api.requireResponse("GET", "deal")).headers.get("lattice-generation")!;
    const headers = { "if-none-match": `"${generation}-${isControl ? 1 : 2}"` };
    const { status } = await createCaller({ sub: "sam", role: "editor" }).sendRequest(
      "GET",
      "deal",
      undefined,
      headers,
    );
    return status === (isControl ? 304 : 200) ? [] : [`the conditional read got status=${status}`];
  },
);
