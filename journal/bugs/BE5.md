# BE5. One member could spoil a receipt file with a checkpoint of retired anchors

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A member kept back a revision that the Go client had had from others, and gave the old anchors' checkpoint. The client saved a file that was no proof to anyone with the revised network file.

**Cause.** It made the file from the network file with which it was opened, and not from the revisions that it knew. The TypeScript client did not.

**Fix.** It starts from those revisions, and so turns to another member.

**Test.** `TestAMemberCannotSpoilADossierWithRetiredAnchors`, in `client`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Both of the verifiers that gather a file start from the revisions that the client knows.
