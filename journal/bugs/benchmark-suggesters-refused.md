# benchmark-suggesters-refused: the typists of `hot-room-suggesting` got `forbidden` within seconds

The first run of `hot-room-negotiating` found it before release 0.5.0.

**Cause.** Since `8194afce`, a format of one's own insertion must be a suggestion. The load generator still sent a plain format, and no test checked its edits.

**Fix.** Its formats go through `SuggestionTracker`.

**Test.** `TypingTest.makesOnlyEditsThatASuggesterMay`.
