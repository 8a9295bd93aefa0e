# frozen-document-deleted-silently: a plain DELETE removed a frozen contract, and no node logged it

**Found by** a model tester.

**Fix.** The owner compares `frozenSeq` with the appended freeze, so a deletion that races a freeze is refused too. It logs each deletion before the append, because the commit can outlive the process. An owner of 0.4.0 ignores the field, so the rule holds once all sequencers are upgraded.

**Tests.** `DeletionTest`, `HistoryClusterTest`.
