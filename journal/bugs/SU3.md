# SU3. A media type loses its plus on the way through a gateway

State: fixed.

**Found by.** A test of what the code assumes of its surroundings, on real processes.

**How it showed.** `type=image/svg+xml` got a receipt, and arrived as `image/svg xml`.

**Cause.** In a query a plus means a space.

**Fix.** No subtype has a space, so one there is read as a plus. In a name the plus still means a space, since the common HTTP libraries write spaces so. The manual says that.

**Test.** `TestAMediaTypeKeepsItsPlus`.

**Cost.** None.
