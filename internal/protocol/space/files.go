package space

import (
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// A file is acknowledged only once it is whole. If equal shares held for all, a mailbox could fill with files of which
// none can be finished. So the sender with the most unread mail has room for a whole file, and once that is read,
// the next has.

// partOverhead is more than an envelope and encryption add to a part, but for the origin in a copy of a dead job.
const partOverhead = 780

// LargestFile is what the parts of the largest file count as, at most.
var LargestFile = int64((&mail.Envelope{Size: mail.MaxFile}).Parts()) *
	int64(stream.Size(&mail.Message{})+mail.PartSize+partOverhead)

// heavy has, by recipient, the accounts with so much unread mail that they may be held to their shares.
type heavy map[name]map[name]bool

// note takes how much unread mail an account has in a mailbox of a given limit.
func (h heavy) note(recipient, owner name, unread, limit int64) {
	if unread < max(limit/leastShare-largest, largest) {
		delete(h[recipient], owner)
		if len(h[recipient]) == 0 {
			delete(h, recipient)
		}
		return
	}
	if h[recipient] == nil {
		h[recipient] = map[name]bool{}
	}
	h[recipient][owner] = true
}

// heaviest reports whether no account has more unread mail in a mailbox than a given one.
func (h heavy) heaviest(recipient, owner name, pairs map[name]account) bool {
	for other := range h[recipient] {
		if pairs[other].unread > pairs[owner].unread {
			return false
		}
	}
	return h[recipient][owner]
}
