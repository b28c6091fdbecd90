package call

import "time"

// GrantFor is how long a member keeps a mailbox without a list of devices for the reader that has last claimed it.
const GrantFor = time.Minute
