# stalled-typists-marked: two whole sentences at one index got a false mark on slow links that stall

A model found it by pausing the processes of the browser test "two sentences that are typed at one index over slow links" again and again, for up to 1.2 s each. It repeated in 3 of 25 such runs. The text was right, and a mark without wordings refused the freeze.

**Cause.** Not found. The mark was the owner's, since neither page sent one, and each page had opened four to six connections. A guess is that entries over 4 s apart end a run of typing in `BaseCarets`, so the mark gets no `SentenceEnds`; see [two-sentences-marked](two-sentences-marked.md).

**Open, with no attempt at a fix and no test of its own.** It did not repeat in 18 browser runs without those pauses, or in 420 runs of the SDK with slow keys, one stall of up to 7 s or one reconnection. The browser test is unchanged, and can fail on a machine that stalls like that.
