# WX21. After the upgrade, the same POST got 422 if its type had a plus

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** A repeat of a post with `type=application/ld+json` was called other content, so its caller sent the message twice.

**Cause.** The release read the plus as a space, and the key's digest has the type.

**Fix.** Such a post has both digests, and matches a key with either. A claim is repeated with the spelling that it was signed with.

**Test.** `TestATypeWithAPlusMatchesTheKeyThatTheReleaseSaved`.

**Cost.** The content of such a post is hashed twice.
