import { expect, test } from "vitest";
import { getTextDirection } from "../../src/binding/text-direction.js";

test.for([
  ["Acme Ltd תשלם את דמי השכירות.", "rtl"],
  ["تدفع شركة Acme Ltd الإيجار.", "rtl"],
  ["שלום is the name of the Supplier.", "ltr"],
  ["The Supplier shall pay.", "auto"],
  ["", "auto"],
])("%s has direction %s", ([text, expectedDirection]) => {
  expect(getTextDirection(text!)).toBe(expectedDirection);
});
