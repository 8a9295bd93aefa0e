# fused-after-backspaces: a word that Backspaces had fused got no mark

A model's random search found it in release 0.3.0. Each case needs two or three users who change one word at once, online.

| Result | Cause | Fix |
|---|---|---|
| `44now`: Backspaces ran on past another user's deletion | An empty word counted as deleted whole, and so as seen | Only a word with text does |
| `renever`: a prefix and a retyped word | The SDK kept only the length of the other user's text, and took any Backspace for its deletion | It follows that text's range |
| `43days`: only the deletion of the space was concurrent | A retyped word had no junction | A deletion beside it is watched too |
| `Marchedly`: two suffixes, and a third user before the word | The third user displaced the only junction | One is kept for each of four users |

**Test.** The tests with these words in `web/client/test/unit/watched-changes.test.ts`.

**Cost.** An entry moves up to four junctions instead of one; this was not timed.
