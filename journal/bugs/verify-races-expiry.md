# `admin verify` reported damage in an archive whose objects expired meanwhile

**Found** by a tester of the archive, on 0.5.0 (archive-7).

**Cause.** It compared the objects with the manifests that it had read at its start.

**Fix.** It reads the manifests again at its end, and reports only objects that those need. Expiry deletes a manifest before its objects.

**Test.** `ArchiveFaultTest.verificationIgnoresObjectsThatExpireMeanwhile`.
