# K5. A device that is not told of the others can miss mail without a word

State: open.

**How it showed.** Two readers shared an identity, neither with `--device`. One acknowledged a message, and the other's drain ended as complete and empty.

**Cause.** An identity's only device acknowledges for all. Devices that are each given their `--device` get all the mail. Any other is told what it has missed only by a later letter: in the same stream, or in a later one if it has missed whole streams.

**Fix.** Not yet tried. A drain would have to list the streams that are acknowledged beyond the reader's cursors, which for a reader without state are all that there ever were.

**Test.** `TestADeviceIsToldOfAllThatItHasMissed`, in `client`.

**Known issue.** If two programs read one identity's mail without `--device`, as `recv` beside a gateway does, what one acknowledges the other never gets, and it is not always told so.
