# redline-credits-copies: a redline credits a sentence of copied phrases to their writer

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

A buyer cut two phrases of the seller's, pasted them into a new line, and inserted each again at its source. The redline credited `The Seller shall pay all taxes and duties.` to the seller alone.

**Cause.** A deletion stays available to an undo after its paste, so that undoing a move keeps the authors. It could therefore return two or three times, each time with its writer.

**Fix.** `CopyCredits` credits each character to its writer once, preferring the occurrence that was not moved, and each other occurrence to the user who inserted it. Consuming the deletion at the paste was rejected: it would credit the restored source to the wrong user, and leave the new sentence with the seller.

**Test.** `RedlineTest.creditsPasteToItsInserterIfItsSourceIsRestored` and `creditsSecondPasteOfOneCutToItsInserter`. Both failed without the fix.
