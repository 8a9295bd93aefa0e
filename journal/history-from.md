# What `historyFrom` hides

## Problem

A token with `historyFrom` must show nothing that was removed before that version. A resume masked text, links, and four attributes of deleted characters, by a list of keys.
Each new attribute was therefore a leak until someone added it: an image, a description, a list definition or a template that was replaced on a surviving character, and the marks of suggestions. Suggested links needed one tree each, so only 256 were masked.
Masked entries, conflicts and redlines also named the earlier authors.

## Values

A masked entry now has an attribute's value only if the version after the last masked entry has that key with that value. An insert omits any other, and a retain has null for it.
The scan keeps each run's attributes in the tree that already held its origins, with digests for long values. Equal sets are shared: the first version charged each run for its own, which would have refused a resume through formatted typing much sooner than before. `SuggestedLinks` and the list of keys are deleted. The same mask serves a user who returns with a later JWT.

| Option, rejected by reading the code | Reason |
|---|---|
| Drop the key too | Of two concurrent values the first in the log wins, so the client's transformation would differ from the owner's |
| Send each character's final value in every entry | It shows nothing of the old values, but a page of 1,000 small entries could repeat an image of 4 MB in each |
| Compare per character, not per document | The second pass needs the runs of each retain: entries times runs for repeated formats of all text, on the event loop |
| Read the values from the shared version | A read and a decode of the whole document for each resuming client, also in a reconnect storm |
| One composed entry | A transformation through it differs from one through its parts |

Eleven keys of a line's structure, such as `block` and `cell`, are exempt. The SDK moves the formats of unsaved lines as entries split and join them, and would take a masked newline for another user's change of format. They are an allowlist, so a new key is masked.

## Authors

Nobody is named for an entry through `historyFrom`, including that entry, whose author the lists of versions and authors used to show. `(hidden author)` stands for them, so no client had to change.

| Interface | Mechanism |
|---|---|
| Resume | A masked entry has no user, client ID, number or time |
| Redline | The replay that traces a restore starts at `historyFrom`, not at the creation, so it reads no earlier entry |
| List of conflicts, `/names` | The owner knows the last entry of each party. A party without one, as of a stored mark, is hidden |
| `MARKS` | One message serves all readers. It carries the oldest entry of its parties to the gateway, and a reader who may not know that one is told to list the conflicts |

Sending such readers only requests to list was simpler, but costs up to five requests a second for each in a room with many conflicts.

**Found on the way.** A suggestion, an acceptance or a rejection over HTTP could name an earlier version. The derived edit then showed that version's marks, and a 404 confirmed a guessed author. All three now get `history_forbidden`.

## The test

`HistoryFromTest` builds two documents on simulated clusters that differ only before `historyFrom`, and compares about 45 answers: streams, HTTP, redlines and the files in each DOCX. One property varies text, values, authors, times and names; the other also varies the edits, without a resume or a conflict across the shared version.

What remains visible:

- the number of earlier entries, the time of the shared version, and whether the document existed at a given time;
- to a resume or an edit on an earlier version: positions, lengths, newlines and their structure, and the keys of formats, which include the IDs of bookmarks and suggestions;
- where a value that the shared version has was set before;
- open conflicts and comments from before, the schema version, and whether there has ever been a conflict or a shared comment.

## Level 4

Until `raise-level 5`, a wording can show an editor text from between its JWTs. That cannot be closed at level 4, which is the level that admits a gateway of release 0.4.0:

- That gateway accepts a resume token without an expiry, and sends every later entry unmasked. It shows more than any wording, and the client chooses its gateway.
- It accepts only tokens of 24 or 40 bytes, and issues such tokens, so an upgraded gateway cannot know when the previous JWT ended.

An upgraded gateway could take every such token for an interruption. Each offline edit would then lose its wordings, and the checks that need deleted text, while the first point stayed open.

The later changes to this check, and to level 4, are in [version-access](version-access.md).
