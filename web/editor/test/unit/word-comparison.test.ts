import fc from "fast-check";
import { expect, test } from "vitest";
import { findDifferences, PLACEHOLDER } from "../../src/clipboard/word-comparison.js";

function listDifferences(htmlText: string, plainText: string): string[][] {
  return findDifferences(htmlText, plainText).map(({ htmlStart, htmlEnd, plainStart, plainEnd }) => [
    htmlText.slice(htmlStart, htmlEnd),
    plainText.slice(plainStart, plainEnd),
  ]);
}

test.for([
  { html: "in Section .", plain: "in Section 5.1.4.", expected: [[" ", " 5.1.4"]] },
  { html: "第条", plain: "第5条", expected: [["", "5"]] },
  { html: "as is", plain: "AS IS", expected: [] },
  { html: "a\nb", plain: "a\n\n\n\tb", expected: [["", "\t"]] },
  { html: "Pay 100 now", plain: "Pay 150 now", expected: [[" 100 ", " 150 "]] },
  { html: `\nPay ${PLACEHOLDER} now`, plain: "\nPay\n500\nnow", expected: [[` ${PLACEHOLDER} `, "\n500\n"]] },
  { html: "\nA\nB\n", plain: "\nA\nB\nC\n", expected: [["", "\nC"]] },
  { html: "terms", plain: "terms https://example.com/terms", expected: [["", " https://example.com/terms"]] },
  { html: `\n${PLACEHOLDER}2\n`, plain: "\nSchedule 2 2\n", expected: [[PLACEHOLDER, "Schedule 2 "]] },
])("$html differs from $plain in $expected", ({ html, plain, expected }) => {
  expect(listDifferences(html, plain)).toEqual(expected);
});

test("only numbers differ if the HTML lacks references and labels, however its words repeat", () => {
  const word = fc.constantFrom("the", "Fund", "Section", ",", ".", "(", ")");
  const reference = fc.tuple(fc.nat(20), fc.nat(20)).map((parts) => parts.join("-"));
  const line = fc.array(fc.oneof({ arbitrary: word, weight: 6 }, reference), { maxLength: 12 });
  fc.assert(
    fc.property(fc.array(line, { maxLength: 30, size: "max" }), (lines) => {
      const plainText = lines.map((words, index) => `${index} ${words.join(" ")} end\n`).join("");
      const htmlText = plainText.replace(/^\d+/gm, PLACEHOLDER).replace(/\d+-\d+/g, "");

      const differences = listDifferences(`\n${htmlText}`, `\n${plainText}`);

      expect(differences.flat().join("")).toMatch(/^[\d \ufffc-]*$/);
    }),
    { seed: 1, numRuns: 300 },
  );
});

test("each of 20,000 equal clauses gets its own label and reference", () => {
  const numbers = Array.from({ length: 20_000 }, (_, index) => index);

  const differences = listDifferences(
    `\n${PLACEHOLDER}See Section .`.repeat(numbers.length),
    numbers.map((number) => `\n(${number}) See Section ${number}.1.`).join(""),
  );

  expect(differences.map(([, plainPart]) => plainPart)).toEqual(numbers.flatMap((n) => [`(${n}) `, ` ${n}.1`]));
});
