import { expect, test } from "vitest";
import { findLabels, joinWrappedLines } from "../../src/clipboard/plain-lines.js";

test("the lines of a page become its paragraphs", () => {
  const paragraphs = [
    ["Delivery"],
    ["1. The Seller shall deliver the goods as set", "out in the order, subject to the terms of clause", "4.2 below."],
    ["2. The Buyer shall pay the price in full; and"],
    ["(a) each estimate that the Seller gives is non-", "binding."],
  ];

  const text = joinWrappedLines(paragraphs.flat().join("\n"));

  expect(text).toBe(paragraphs.map((lines) => lines.join(" ").replace("- ", "-")).join("\n"));
});

test("a line break after an exponent is removed", () => {
  const lines = ["The Buyer shall pay a price of 106", " dollars", "within thirty days."];
  expect(joinWrappedLines(lines.join("\n"))).toBe("The Buyer shall pay a price of 106 dollars within thirty days.");
});

test.for([
  "apples\npears\nplums",
  "The Seller shall deliver the goods on time.\nThe Buyer shall pay the price on time.\n",
  "Acme Corporation of North America Inc\nBeta Holdings of South America Ltd",
  "bolts of stainless steel, in boxes\t10\nnuts of stainless steel, in boxes\t20",
  `${"a paragraph that no page wrapped ".repeat(10)}\nand another`,
])("the lines of %j stay apart", (text) => {
  expect(joinWrappedLines(text)).toBe(text);
});

test("a number is a label before a tab, and before a space only among several lines", () => {
  const lines = ["1\tFees", "(iv)\tLaw", "•\tItem", "2.1 Term", "(a) Notice", "30 days", "Mr. Smith"];
  expect(findLabels(lines)).toEqual([true, true, true, true, true, false, false]);
  expect(["1.5\tFees", "1.5 million"].flatMap((line) => findLabels([line]))).toEqual([true, false]);
});
