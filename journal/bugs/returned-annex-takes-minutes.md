# a returned draft with a long annex held a conversion thread for minutes

A model tester found it on `3758fb5e` (limits-5). Myers' search was charged for comparisons, and makes none past the end of the shorter side. It checked for cancellation only at its start.

**Fix.** `TokenDiff` charges each step, checks the caller at each, and skips a search whose difference in length alone exceeds the budget. Past the budget it matches the common ends, and then divides the rest at the rarest tokens, by Hunt and Szymanski's method. Counting steps alone would have ended the search, but with no match, and so replaced the whole line.
The comparison also built a suggestion mark for each character, which took 60 s for 490,000 characters in a long link. It now builds one for each run.

**Test.** `ConversionCostTest`, four of whose comparisons had not ended after 40 s on `3758fb5e`, and `TokenDiffTest`. The tester's script passes.
