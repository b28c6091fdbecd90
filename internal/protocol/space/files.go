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

func (a *Accounts) noteHeavy(recipient, owner name, unread int64) {
	if unread < max(a.limits.Mailbox/leastShare-largest, largest) {
		delete(a.heavy[recipient], owner)
		if len(a.heavy[recipient]) == 0 {
			delete(a.heavy, recipient)
		}
		return
	}
	if a.heavy[recipient] == nil {
		a.heavy[recipient] = map[name]bool{}
	}
	a.heavy[recipient][owner] = true
}

// heaviest reports whether no account has more unread mail in a mailbox than a given one.
func (a *Accounts) heaviest(recipient, owner name) bool {
	for other := range a.heavy[recipient] {
		if a.pairs[other].unread > a.pairs[owner].unread {
			return false
		}
	}
	return a.heavy[recipient][owner]
}
