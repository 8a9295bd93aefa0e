# DOCX conversion

## Problem

Contracts arrive as Word files. Pasting a 75-page agreement renumbered 443 clauses, so its references named the wrong ones. Schema version 1 has one fixed numbering and no tables, notes
or references, so an import must lose things, and must not change the meaning when it does.

## Design

`docx.read` builds a model of what Word shows (`docx.model`), and knows nothing of the schema. `LineFlattener`, `ListMapper` and `ContentMapper` map the model to content. Each side reports what it
drops, so a later schema changes the mapping and removes omissions. [Schema version 2](contract-structure.md) has done that, and replaces the decisions on lists and capitals below.

| Decision | Rejected | Why |
|---|---|---|
| POI's package layer, with a metered StAX reader | POI's `XWPFDocument` (not built) | It holds a whole XMLBeans tree that nothing meters, and a gateway exits when its heap is full. Its schemas are the transitional ones, and it resolves neither styles nor numbers. Without XMLBeans and the schemas, the jar grows by 9 MB instead of 19 |
| Link targets are read from the relationships part | `PackageRelationship.getTargetURI` | POI replaces a target that `java.net.URI` rejects with `http://invalid.uri` |
| A list is automatic only if all its labels match exactly | Label by label; ignoring a final period | A partly automatic list gets duplicate labels at the first insertion, and `1.` would come back as `1`. The price: the three numbered sample contracts get text labels until the schema has list definitions |
| Tracked changes become underline and strikethrough | Accepting them, with a notice | An API caller may ignore a notice. Both wordings stay visible |
| All capitals become capital letters | Keeping the typed case | A disclaimer must stay conspicuous |
| The export is written as a stream, twice, without compression | POI's `save`; deflate | A frozen contract's bytes must not depend on a clock or on the machine's zlib. The longest sample is 471 kB |
| `POST /convert` | `PUT` over an empty document | A token for one document can fill it with an ordinary, undoable edit, and creation keeps its meaning |

## Checks

Each of 8 public contracts, 20 feature files and 4 contracts that LibreOffice had saved was imported on a local cluster and exported. LibreOffice's text of the original and of the export has the same
words and labels, except for capitals, notes and symbol fonts, which its text filter does not render. Two gateways gave the same bytes, and each export imported to the same content. Word itself and
files from Google Docs were not available; strict files are tested only with generated XML.

| Measured on 3 cores of a saturated machine, with C1 only and a heap of 192 MiB | Time |
|---|---|
| Import of the 75-page agreement (38,000 words, 547 labels), 8 runs | 169 to 215 ms |
| Its export | 106 to 137 ms |
| Refusal of 200 MB of spaces, a 60 MB attribute or text, a million nested elements, 3 million element names, or 100,000 entries | 14 to 700 ms |
| Refusal of 10 million paragraphs | 3.2 s |
| 10 million unknown elements, the slowest file within the limits that was tried | 18 s |

## Bounds in 0.5.0

| What | Limit |
|---|---|
| File | 64 MiB and 10,000 ZIP entries, of which 1,000 are XML |
| Parts that an import reads or an export writes, uncompressed | 64 MiB |
| Image | 2.99 MB each, and about 5.5 MB in all, less the document's other formats. A further one is an omission |
| Template | 16 MiB of XML, and 3 MB compressed, with the images of headers and footers |
| Lines or cells of one table, or of all notes, in any export | 200,000 |
| Nesting of elements, of fields and of styles; properties of a style | 200 |
| Pattern of a label | 1,000 characters |
| Memory of an import | 128 MiB, and at most one request's share, a ninth of the gateway's heap |

## Wrong guesses

- **Every numbered paragraph counts.** An empty one that only holds a section break does not. One sample had all 120 labels off by one until the comparison with LibreOffice showed it.
- **The user's share bounds an import well enough.** With a heap of 16 GiB it is 1.8 GB, and a file of 89 kB with 10 million paragraphs filled it until the request timed out. An import now also has a fixed limit.
- **One pass over all lists finds those that differ.** A list that differs advances the counter, and disqualified the next one. Each is now checked by itself first.
- **A style's level is named by the style that has the list.** A derived style can inherit the list and have a level of its own.
