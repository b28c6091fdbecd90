# AK5. An identity's only device reads on after it is removed

State: open.

**Found by.** A test of `lanternet devices` on real processes.

**How it showed.** `recv` ran as the only device, and `lanternet devices --remove` exited with 0. The reader printed and acknowledged the next two letters, and the list stayed empty.

**Cause.** Members take any reader under an empty list, so that a first reader can empty a full disk. So nobody tells the reader that it was removed.

**Fix.** None was tried. A reader that was told would find the list empty, and list itself again, so a removal would have to leave a rule behind. Meanwhile, add the replacement first, as `--add KEY --remove OLD` does.

**Test.** `TestRemovingTheOnlyDeviceEndsItsReading`, which is expected to fail.

**Known issue.** If an identity's only device is removed while it runs, it goes on reading and dropping mail, though `lanternet devices` lists none. No listed device loses mail.
