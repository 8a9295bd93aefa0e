# restore-silent-during-revocations: `admin restore` printed nothing for 83 s

**Found by** a model tester, on real processes, with a backup of 6,000 revocations.

**Cause.** The command stores them one at a time, outside its progress reports.

**Fix.** It prints their count every 2 s. No test covers that line.
