# undo-misses-revised-text: an undo does nothing, or marks the wrong phrase

**Found by** a model tester, on real processes.

After `3d8b6ee8`, an undo is still empty and unmarked if another user deleted its words in two steps and undid that, or moved its sentence and added a comma. It can mark the first equal phrase instead of the moved one, and a strikethrough that was undone causes a mark. By reading, formats other than strikethrough and script are reverted unmarked.

**Open.** No fix was tried.
