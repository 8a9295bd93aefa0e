# word-and-triple-share-hash: a merged word of three letters was unmarked

**Found by** seed 1210047161 of the [random schedules](../sdk-schedules.md#the-second-search).

In `abc d` and `e fgh`, Alice moves `d` before `fgh` while Bob presses Enter after `fg`. Nobody wrote `dfg`, and it had no mark.

**Cause.** The hash of a triple began with 1 and that of a word with 2, and the first ID was combined with that by XOR. The IDs of `d` and of the space before `fg` differed by XOR 3, so the word had the hash of the earlier triple, and did not count as new.

**Fix.** The two seeds differ in their high bits, which no ID has.

**Test.** `returning-text.test.ts`: "marks a word of three letters that ends as an earlier triple did".
