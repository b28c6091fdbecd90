# BE4. A client whose memory is rolled back can be given an earlier message's receipt, or fork its stream

State: open. It is what is left of CL10.

**How it showed.** The next message of a running client's stream was delivered without its knowing, as after the return to a snapshot. Sent the same text, it had a receipt, and nothing new came to the recipient. Sent other text, it was told that the message may have arrived, and it had not.

**Cause.** A client opens new streams only when it starts, and cannot tell that its memory is old.

**Fix.** Not yet tried. A client would have to ask a quorum before each message, or give each a stream of its own, and so could no longer sign offline or send more than one in a round trip. Fresh randomness in each encrypted message would only turn the false receipt into a fork.

**Test.** `TestAClientWhoseMemoryIsRolledBackNeitherRepeatsNorForks`, in `client`, which is expected to fail.

**Known issue.** If a machine is put back to a snapshot of its memory, or cloned, while a client or gateway runs on it, that client's next messages to a recipient can be reported as delivered on the strength of earlier ones with the same content, or end as "may have arrived". Restart the client before it sends.
