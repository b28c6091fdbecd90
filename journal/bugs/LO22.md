# LO22. Long content that started like an envelope lost its receipt

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** 64,001 to 65,484 such bytes were delivered. `send --receipt` exited with 8, and kept no receipt.

**Cause.** The client wrapped such content in an envelope of three parts, and the command waited for the number of one message.

**Fix.** `send` gives such content the envelope itself, and so finds its receipt as it does a file's.

**Test.** `TestWhatCommandsWrite/content_like_an_envelope_has_a_receipt`, in `internal/livetest`.

**Cost.** None.
