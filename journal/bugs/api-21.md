# api-21: a redline hid that a struck word was revived

A model tester found it on `672cf1ba`, with real processes. Carol removed the strikethrough of `not`, Alice replaced the words around it, and the redline had one replacement by Alice.

**Cause and fix.** Two replacements were joined across any word of up to three letters; now only across a space. An inserted passage named only the users who set a format, and now also those who removed one.

**Tests.** `RedlineAuthorsTest.showsFormatOfShortWordBetweenReplacements` and `namesUserWhoRemovedFormatOfChangedWord`, which fail without the fix. [Cost](guards-9.md#cost).
