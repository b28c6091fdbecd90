# LX3. `mailbox --discard-except "$(cat partners)"` discards the mail of all partners but the first

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** With one sender on each line of the flag's value, the command exited with 0, and had discarded the mail of all but the first.

**Cause.** pflag reads a list as one record of CSV, and drops the other lines.

**Fix.** Every list flag has one type of the project's own. It parts words at commas and white space, and refuses an empty entry.

**Test.** `TestAListFlagTakesAllOfItsValueOrRefusesIt`.

**Cost.** An unset variable in a list is now an error.
