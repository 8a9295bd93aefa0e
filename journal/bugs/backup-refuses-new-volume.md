# `admin backup` refused the root of a new ext4 volume

**Found** by a tester of other projects' reports (reports-2-10) and by a reviewer (assumptions-8), on 0.5.0. In an existing directory, its files were also readable by everyone.

**Cause.** `lost+found` counted as content, and files had the default mode.

**Fix.** That name is ignored, the error names any other, and files have mode 600. The other operator rows of assumptions-8 were errors of the manual: the region, the issuer, the sources of credentials, the owner of the credentials, the Dockerfile and a second run of the tutorial.

**Test.** `BackupFilesTest.acceptsTheRootOfANewVolume` and `ObjectStoreTest.onlyTheOwnerCanReadAFileInAnExistingDirectory`.
