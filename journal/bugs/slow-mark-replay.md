# slow-mark-replay: listing conflicts and freezing took 14 to 22 s after every idle period

A model tester found this regression after release 0.3.0, with 40 deleted conflicts and 100 revisions of 350,000 characters.

**Cause.** An unchanged mark was stored again only every 10,000 entries. Each new worker searched all pastes since then for every deleted passage.

**Fix.** Marks are also stored after the work of scanning 8 million characters.

**Test.** `MarkReloadTest.storesCutMarksAgainAfterLargePastes`.
