import { Delta } from "@lattice-docs/client";
import { expect, test } from "vitest";
import { convertNodeToDelta } from "../../src/binding/index.js";
import { parseAddress, setLink } from "../../src/editing/links.js";
import { createState, runCommand } from "../support/editor-state.js";

test.for([
  ["example.com/terms", "https://example.com/terms"],
  ["example.com?mail=a@b.c", "https://example.com/?mail=a@b.c"],
  ["example.com#a@b.c", "https://example.com/#a@b.c"],
  ["example.com:8443", "https://example.com:8443/"],
  ["bücher.de", "https://xn--bcher-kva.de/"],
  ["пример.рф", "https://xn--e1afmkfd.xn--p1ai/"],
  ["legal@example.com", "mailto:legal@example.com"],
  ["http://intranet/terms", "http://intranet/terms"],
  ["https://192.0.2.1/terms", "https://192.0.2.1/terms"],
])("the address %s is stored as %s", ([address, expectedUrl]) => {
  expect(parseAddress(address!)).toBe(expectedUrl);
});

test.for([
  "4.2",
  "4",
  "4.2.1.3",
  "4.2(a)",
  "4.2a",
  "https://4.2",
  "Schedule",
  "clause 4.2",
  "#4.2",
  "/terms",
  "see jo@example.com",
  "mailto:see jo@example.com",
  "ftp://example.com",
])("%s is not an address", (address) => expect(parseAddress(address)).toBeNull());

const OLD_LINK = { link: "https://example.com/old" };
const NEW_LINK = { link: "https://example.com/new" };

test.for([
  ["https://example.com/old", "example.com/new"],
  ["www.example.com/old/ ", "example.com/new "],
  ["example.com", "example.com"],
  ["the terms", "the terms"],
])("editing a link that displays %s leaves it displaying %s", ([text, expectedText]) => {
  const createSentence = (label: string, link: object) =>
    new Delta()
      .insert("see ")
      .insert(label, { ...link, bold: true })
      .insert("now\n");
  const state = createState(createSentence(text!, OLD_LINK), 6);
  const { doc } = runCommand(state, setLink(NEW_LINK.link, "example.com/new"));
  expect(convertNodeToDelta(doc)).toEqual(createSentence(expectedText!, NEW_LINK));
});

test.for([
  {
    from: 5,
    to: 7,
    url: NEW_LINK.link,
    expected: new Delta().insert("see ").insert("terms", NEW_LINK).insert(" now\n"),
  },
  { from: 5, to: 7, url: null, expected: new Delta().insert("see terms now\n") },
  {
    from: 7,
    to: 13,
    url: NEW_LINK.link,
    expected: new Delta().insert("see ").insert("terms now", NEW_LINK).insert("\n"),
  },
  {
    from: 0,
    to: 4,
    url: NEW_LINK.link,
    expected: new Delta().insert("see ", NEW_LINK).insert("terms", OLD_LINK).insert(" now\n"),
  },
])("linking $from to $to to $url does not split a link", ({ from, to, url, expected }) => {
  const state = createState(new Delta().insert("see ").insert("terms", OLD_LINK).insert(" now\n"), from, to);
  expect(convertNodeToDelta(runCommand(state, setLink(url)).doc)).toEqual(expected);
});
