# storage-2: a shard stayed unserved after a restored document was edited and the sequencers crashed

**Found by** a model tester, on real processes of 0.3.0. All three replicas logged `has seq=2 after headSeq=0`, and `force-recover` did not help.

**Cause, fix and test** are those of [storage-1](storage-1.md). Applied to an absent head, an edit looked like a gap in the history, which the log takes
for local corruption. The entries stay in the journal, so the fixed release can apply them. In one run, a shard that 0.3.0 had stopped this way was
upgraded and then resumed with `force-recover`, with every acknowledged edit.
