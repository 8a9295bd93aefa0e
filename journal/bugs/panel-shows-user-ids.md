# panel-shows-user-ids: the conflict panel and the freeze notice showed IDs instead of names

A model tester found it in release 0.4.0.

**Cause.** The panel knew only the names of users who were present, and `/authors` needs the history permission.

**Fix.** `GET /names` gives every viewer the names of the users whose IDs the open conflicts and the freeze already show.

**Test.** `web/editor/test/cluster/conflict-panel.test.ts`.
