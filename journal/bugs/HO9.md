# HO9. The gateway's own token read and deleted other identities' keys

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** A path with another identity's scope, a space and its key gave that key's receipt, or deleted it.

**Cause.** Scopes rely on no key having a space, and only posts were checked.

**Fix.** Every key in a path is checked by the same rule.

**Test.** `TestNoPathNamesAnotherIdentitysKey`, in `internal/gateway`.

**Cost.** None.
