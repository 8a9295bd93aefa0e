# drafting-D12: a composition over several lines took two undos

A model tester found it on `672cf1ba`, with real processes. ProseMirror deletes such a selection in a transaction without the composition's ID. The composition now extends the step of an edit that followed its `compositionstart`. The first version extended every edit until `compositionend`, and a second model tester noted that a missing event would make one undo remove all later typing.

**Test.** The editor's `composition.test.ts`; without the fix one undo leaves `The passes`.
