# GX9. If the network file was renewed between two operators' `rescue --wait`, their signatures never met

State: fixed.

**Found by.** An independent test of chains of keys.

**How it showed.** Three commands waited for each other for four key lifetimes.

**Cause.** A command read the network file once, and a refounding names the latest revision.

**Fix.** The command reads the file before each survey, and drafts under that.

**Test.** `TestOneRescueByEachOperatorIsEnough/TheNetworkFileIsRenewedMeanwhile`.

**Cost.** None.
