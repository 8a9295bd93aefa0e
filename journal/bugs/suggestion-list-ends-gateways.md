# One viewer's list of suggestions ended every gateway

A model tester found it in 0.5.0 (limits-3). Sixty suggestions deleted the same 8,000,000 characters, and `GET /suggestions` ran out of memory, again on each gateway that the SDK tried.

**Cause.** `Suggestion.listSuggestions` copied a run's text for each mark, and the response copied it again. A job counts as at most 30% of the budget however much it holds, so the reservation refused nothing.

**Fix.** A suggestion refers to the texts of its runs, and `SuggestionListBody` puts one encoding of each long text into the body many times. That list of 480 MB is now answered with a heap of 820 MiB. Runs under 4,096 characters are copied, and a list that would hold over 160 MiB gets 413.

**Tests.** `SuggestionRoutesTest`, `RequestGrowthTest`.
