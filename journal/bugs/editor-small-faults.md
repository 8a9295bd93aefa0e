# editor-small-faults: small faults of the editor's page

**Found by** model testers, in release 0.4.0.

| What showed | Cause and fix | Test |
|---|---|---|
| A reload while offline did not mention the kept text, and never retried | The open was tried once. It now repeats, beside a note on stored edits | `lifecycle.test.ts` |
| An open dialog was printed on every page | The print styles did not hide it | `page-layout.test.ts` |
| Copied HTML lost indents, centering and tabs in LibreOffice | The formats were only `data-` attributes, and are now styles too. LibreOffice 7.4 keeps a tab only as `&#9;`; `white-space: pre`, `mso-tab-count` and `<pre>` all gave spaces | `copying.test.ts` |
| A redline said "block set to h1" | A line format in inserted text was described as an inline one | `format-description.test.ts` |
| A refresh changed the version under the keyboard focus | Buttons are reused by index. The focus now follows its version | `history-controls.test.ts` |
| "Freeze…" did nothing after a failed preview, and "Restore…" stayed after a freeze | The first now says why, and the second is removed | `history-controls.test.ts` |
| `(xxvii)` overlapped its clause | The number was positioned absolutely. As a float, it moves the first line when it is too wide | `page-layout.test.ts` |
| A phone clipped the Freeze button | Its label could not wrap | `page-layout.test.ts` |
| The link dialog accepted `see jo@example.com` | The URL parser escapes a space in a user name | `links.test.ts` |
| The outline cut a surrogate pair | It counted code units | `page-layout.test.ts` |
