# restored-thread-stays-hidden: a thread stayed hidden although its text had returned

**Found by** a model tester of [the hiding of threads](../thread-activity.md) (check-second-1, -2 and -4). Only the last was in a release.

**Causes.** A restore returned only a range that was empty, and only if one hunk inserted all of it. A replacement leaves the range on the new words, so its absence never ended, and a deleted start never returned. Separately, an anchor kept 8 absences and merged the newest two, which covered the recent versions that tokens name. Each cut and paste adds one.

**Fix.** A restore returns whatever the entry after the restored version deleted from the range. An anchor keeps 128 absences, and merges the oldest two.

**Limit.** After 128 later removals of its text, a thread is hidden from a token whose `historyFrom` lies between the oldest ones.

**Tests.** `shared-versions.test.ts`.
