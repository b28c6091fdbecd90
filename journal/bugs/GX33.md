# GX33. On Windows, a partner's name can be a device

State: fixed.

**Found by.** An independent test of the commands, under Wine.

**How it showed.** `lanternet name nul …` opened the device, and with `aux` it did not end.

**Cause.** A name is used as a file's, and the rule for names knew nothing of devices.

**Fix.** A name must pass `filepath.IsLocal` too. Other systems keep such names.

**Test.** `TestNoDevicesNameIsAPartners`, which can fail only on Windows. The fix was not run there or under Wine.

**Cost.** None.
