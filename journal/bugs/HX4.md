# HX4. A gateway without a token that runs as `nobody` in a user namespace serves every user

State: fixed.

**Found by.** An independent test of the gateway.

**How it showed.** Under `unshare --user --map-user=65534`, another user and root both sent as the identity.

**Cause.** Linux shows each user that a namespace does not map under the overflow ID, which was the gateway's own.

**Fix.** The gateway demands a token if its ID is the overflow ID, unless its namespace maps every user.

**Test.** `TestTheIDOfUnmappedUsersNamesNoOwner`.

**Cost.** `nobody` in a container with a user namespace needs a token.
