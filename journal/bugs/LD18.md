# LD18. A forwarder could have the TypeScript client give up a message that it was asking about

State: fixed.

**Found by.** A tester of the clients, as a lead from reading. It was shown with faked members, and not on real processes.

**How it showed.** Members' signed refusals of a recount as `MALFORMED` ended the message with an error.

**Cause.** A forwarder can turn a recount's flag into one more message with the bytes `recount`. The transcript stays the same, and the request no longer decodes. The client took that refusal as final.

**Fix.** It does not, and nor has the Go client ever.

**Test.** "a forwarder that spoils a request cannot have its message given up".

**Cost.** None.

**Attacked.** Not yet.
