// Package poll answers a client's quorum reads. A client cannot know that its records are the latest, so it asks how
// far its streams have come. word.go is each member's signed answer, and gather.go is how the member that was called
// gathers the answers.
package poll

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/mailbox"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

// Polls is a member's gathering of words for its clients.
type Polls struct {
	*delivery.Member
	mailbox *mailbox.Mailbox

	calls   map[call.ID]*question
	room    *quota.Pool[quota.Host]
	waiting []*question // for a poll, oldest first. Some may have ended
	open    []*poll
	next    uint64
	latest  time.Time // when one last left
	spacing env.Timer
	pollers map[quorum.PublicKey]time.Time // the other members that have polled lately, and when
	// overheard is when each question was first put by another member, while the machine was full.
	overheard map[quorum.Hash]time.Time
	claims    claims
	grants    grants
}

// New returns Polls that give a mailbox the acknowledgements that come with questions.
func New(member *delivery.Member, mb *mailbox.Mailbox) *Polls {
	return &Polls{
		Member: member, mailbox: mb,
		calls: map[call.ID]*question{}, room: quota.NewPool[quota.Host](questionBytes, questionBytes/2, 0),
		pollers: map[quorum.PublicKey]time.Time{}, overheard: map[quorum.Hash]time.Time{},
		next: uint64(member.Env.Now.UnixMilli()), // so that words from before a restart match nothing
	}
}

// Shed forgets what has waited too long to matter.
func (ps *Polls) Shed() {
	now := ps.Env.Now
	maps.DeleteFunc(ps.pollers, func(_ quorum.PublicKey, at time.Time) bool { return now.Sub(at) > pollerFor })
	maps.DeleteFunc(ps.overheard, func(_ quorum.Hash, at time.Time) bool { return now.Sub(at) > 2*ps.Env.Timeout() })
}

// Hangup forgets a client's call.
func (ps *Polls) Hangup(id call.ID) {
	if q, ok := ps.calls[id]; ok {
		ps.dropQuestion(q)
	}
}
