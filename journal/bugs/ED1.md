# ED1. A stranger can cut two sections off from each other

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** One frame to each member put all 49 connections between two sections through a stranger, who swallowed what they carried. Accepted mail had no receipt after two minutes.

**Cause.** The destination dialled the endpoint in a parcel or an inquiry, which nobody had signed. The stranger passed the handshake on to the real node, and both ends used that connection for everything.

**Fix.** A source signs its endpoint with the time, anew after a move and every ten minutes. A destination dials only an endpoint that was signed within the hour, and remembers 1,024 such.

**Test.** `TestStrangerCannotSayWhereAnotherNodeListens`, `TestOnlyAnEndpointThatItsNodeHasLatelySignedIsDialled`, and with real processes `TestAStrangerCannotGetBetweenTwoSections`.

**Cost.** The wire format changed: 70 bytes more in each parcel and inquiry, and one check for each source in an hour.

**Attacked.** A time in the future got round the hour: see [BA8](BA8.md). By review, replaying a node's former endpoint does not keep it from being dialled at its present one, since the transport dials both. Only someone who gets that very endpoint within the hour can stand in between.
