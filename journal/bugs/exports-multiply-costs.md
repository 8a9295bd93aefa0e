# Exports took references times runs, and lines times marks

A model tester named the leads in 0.5.0, and the growth test confirmed them.

**Cause.** `Layout.formatReference` read all runs of the target for each reference. Each line parsed the marks of its run again. An export of under 4 KiB ran on the event loop, although a sparse table makes megabytes of it.

**Fix.** `ReferencedLine` indexes a target once, `Attributes` keeps its parsed marks, and text and HTML exports always leave the loop. A pass of the layout stops when the caller leaves. 80,000 references to 80,000 runs now export in under 2 s in each format.

**Open.** The Word export still reverts all marks of a run for each of its lines.

**Tests.** `RequestGrowthTest`, `SuggestionRoutesTest.rendersASmallSparseTableOffTheEventLoop`.
