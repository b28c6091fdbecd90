# LO23. Two commands that saved one file cut it short

State: fixed.

**Found by.** An independent test of the clients.

**How it showed.** `recv` ran beside `send --await-reply`, or two devices shared a folder. Of 12 files, 3 were reported as saved while they were not whole. With one kill, 3.5 of 8 MB were left for good, and the letter was acknowledged.

**Cause.** A draft was named by the letter alone. The second command replaced the first one's draft, and the first then published the second's half.

**Fix.** Each command has a draft of its own. Whoever publishes the letter removes its other drafts, and their writers then find the file by its hash.

**Test.** `TestTwoCommandsSaveOneFileAtOnce`, in `cmd/lanternet`.

**Cost.** The folder is listed once for each file.
