# The editor does only what the user asked

A review of 0.2.0 in real browsers found actions that nobody had asked for. Tests of cancellation, focus and moved lines were run against the
unchanged code first. All four cancelled dialogs still sent their request, and " b n" typed after Escape undid the earlier typing.

## Cancel

| Option | Result |
|---|---|
| Pass an `AbortSignal` to the request | Necessary, but `fetch` does not say whether a failed attempt was sent. Every offline Cancel would have to warn, and the operating system can still deliver an aborted request |
| Refuse while the status is Offline (not built) | Misses a link that has silently stopped |
| **Wait for the network with a read, then send the write** | An offline Cancel sends nothing. It costs one round trip. Only a link that fails between the two gives "too late" |

## Focus

The first version treated every key after a mouse click as typing, until the next Tab. An existing test failed: a script, or a screen reader, can focus
a button without Tab, and Enter must then press it. Now a click gives a button no focus at all, and only the one check box or list that was clicked hands its keys
back to the text. Alt+F10 leads to the toolbar, since Tab is taken and Escape is pressed without thought.

## Whole lines

A selection that ends at a line's end lacks the newline that holds the line's format, and looks the same as one that has it. One function, `findWholeLines`, decides for
cut, copy and drag, and the clipboard carries its answer as a closed slice. A single whole line remains ambiguous, as it may be a name that is meant for a sentence, so its target decides.

Wrong guess: drags that failed in Chromium looked like a fault of the drop. ProseMirror 1.46 turns a drag into a selection if the first mouse move exceeds 8 pixels, as the test's did.

## Soft breaks

Browsers do not break a line at U+2028. A leaf node of size 1 that renders as `<br>` keeps all position arithmetic, and gets ProseMirror's caret handling. A
decoration around the character was not tried. ProseMirror's paste parser drops a line's last `<br>`, which the export's round trip revealed.

## Pastes

Eight contracts and twenty feature documents were converted to HTML by LibreOffice and pasted into Chromium. That showed that its empty paragraph is two `<br>`, so trailing breaks are
dropped. Its HTML has no multi-level numbers: the longest contract reports 512 renumbered clauses, some of which only differ from that HTML. Word's and Google Docs' markup is imitated, not captured.

## Names in the history

| Option | Result |
|---|---|
| Names from presence (not built) | Unknown as soon as the author has left |
| A name in each entry (not built) | Up to 256 characters per keystroke, and a new entry format |
| **One key per document and user** | One log record per editing connection or HTTP write, and none for a token without a name. Nothing waits for it |
