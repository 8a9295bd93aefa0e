# A suggester's recovery repeated every second after a concurrent line format

A model tester found it in release 0.5.0 (sdk-6). The Enter was saved, but the record stayed and the line's format was not repaired.

**Cause.** The recovery sent its repair of line formats as a direct change, and kept the record after the owner's `forbidden`.

**Fix.** The repair is [resubmitted](../sdk-resubmission.md) as a suggestion, like any refused edit.

**Test.** "suggests the line format that a suggester's Enter has missed" in `web/client/test/cluster/simulated/resubmission.test.ts`.
