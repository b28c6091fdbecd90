# WA66. A node kept an address that was deleted from its settings

State: fixed.

**Found by.** Reading the code for [WA64](WA64.md).

**How it showed.** A node was started with `--endpoint`, and had `api-url` in `lanternet.toml`. After that line was deleted, it still gave out the URL.

**Cause.** Either flag had both values saved in `endpoint.toml`, after the settings had been applied.

**Fix.** They are taken before the settings are read. A value that was saved so earlier stays until the flag is given as `""`.

**Test.** `TestScripts/endpoint`.

**Cost.** None.
