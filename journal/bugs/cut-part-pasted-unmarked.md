# cut-part-pasted-unmarked: a part that was cut from a conflict was pasted unmarked

**Found by** a model tester on real processes; 0.3.0 has it too. A user cut `monthsthirty `, and then retyped the rest, deleted another word of it, or pasted twice. A freeze sealed the paste. Reading showed the same after a dismissal of the rest, and for the second paste of a whole clause.

**Cause.** A mark stored only its last part, ignored it once the conflict had ended, and removed it at the first paste.

**Fix.** A mark stores its last 16 parts (`CutParts`), whether it is open or not. A part passes to the mark of its paste, so pastes are marked until that mark is dismissed. A dismissal leaves an ended mark for the parts that were not yet pasted. A resolution to a wording removes the parts that occur in a wording. The tester's seven cases pass on real processes.

**Tests.** `PastedPartTest.marksAPartThatIsPastedAfter*`, `marksEveryPasteOf*` and `marksTwoPartsThatOneEntryPastes`, which fail without the fix.

**Cost.** The stored form of a mark at feature level 4 changed. It caused [false marks](dismissed-part-marks-kept-text.md).
