# The editor page's origin and token

## One origin

IndexedDB belongs to an origin, and each gateway's address is one, so a tab on the second gateway never saw the first one's unsaved edits.
The browser test for it failed until the page moved. The options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| The gateway redirects `/` to the first URL | No page loads while that gateway is down, and records already in another origin are stranded |
| Share the store through a frame of the first origin | Browsers partition a frame's storage, and the page forbids framing |
| **The page moves itself, if the first gateway answers and nothing is stored here** | Chosen. It costs one small request before opening, and a second page load after a move |

Edits typed offline on another origin during the first gateway's outage still wait for a visit to that origin.

## An expired token is a kind of offline

The page gave the SDK a fixed token, so expiry stopped it. With a token function the SDK already stays editable, so the page only has to find a
new token. The case that is easy to miss: a new link opens a new tab, which says Saved while the old tab holds the lock on the unsaved text. Tabs of
one user and document therefore share tokens. A candidate is checked over HTTP first, since a refusal on the stream would stop the document. The page
disconnects once the gateway has refused the token; otherwise each forgotten tab would reconnect about once a second, forever.

## A wrong guess about captive portals

I first recognized a gateway's response by JSON or `Lattice-Generation`. Exports have neither, my fake server had the header, and exports were broken
for nine minutes until a browser test ran. The rule is now JSON, an attachment, or a response that passed CORS, all of which the previous release satisfies.

## Firefox

Playwright's own Firefox build was not available, so the tests drive Debian's ESR 153 through WebDriver BiDi. playwright-core 1.65 and 1.66 send a command
that it lacks, and 1.64.1 works. Every failure that I traced was in the tests:

| Symptom | Cause |
|---|---|
| 119 of 120 arrow keys took effect, in 6 runs of 6 | Always at offset 91, the line wrap, where Firefox spends a key. I had suspected the render loop |
| Pastes did nothing | Firefox ignores `clipboardData` in the event's constructor |
| No download event, no WebSocket event, no drop | BiDi gaps. The file is written, and the drag starts |
| A revocation never stopped the page | The delayed link let a close overtake the error before it |
