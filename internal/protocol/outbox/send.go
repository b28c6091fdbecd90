package outbox

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// spoiltWork is charged for each message of a batch that turns out to be forged or in conflict. It is far more than
	// the checking took, since a long batch holds up everyone's turn, and no honest client sends such a one twice.
	spoiltWork = 20 * quota.Signature
)

var errForked = fmt.Errorf("%w, so the stream is closed; open another", mail.ErrConflict)

// sendState is how far a send has come. It only moves down this list, but for a return to a queue after a wait or a
// change of leader, or after a handover has rolled its outbox back.
type sendState uint8

const (
	held      sendState = iota // it waits for this node to have credit with its leader
	forwarded                  // the leader has been given it
	queued                     // it waits in this node's queue
	early                      // it has overtaken the call before it, and waits a little for that
	inquiring                  // it waits to hear whether its recipient has room
	taken                      // it is in this node's outbox, and awaits the certificate
	accepted                   // it has the certificate, and awaits the receipt
	ended
)

// send is some messages for which a client waits, here or at the member that has forwarded them.
type send struct {
	delivery *pendingDelivery
	state    sendState
	since    time.Time
	answered time.Time      // when its inquiry was, if it made one
	messages []mail.Message // until they are accepted
	earlier  []mail.Message // those that lead to an unconfirmed release, until the receipt
	hold     quota.Hold     // for those
	last     uint64
	count    int
	refund   time.Duration // is its host's once the messages are accepted, if they were new
	known    chain.Known   // what the asker knows of the recipient's section
	proved   bool          // its client has since been sent what that lacks
	recount  *mail.Header  // of its one message, if it asks for that
	timer    env.Timer
	// handedBack says that the messages were certified once, and that no sender is there to give them a higher rank.
	handedBack bool

	// A client's call has an ID and a host, and a forwarded one the member that it came by.
	id          call.ID
	host        quota.Host
	via         quorum.PublicKey
	address     uint64 // stands for the host, in either case
	testsLeader bool   // that member wants this one to test its leader with it
	timed       bool   // or judges this one by it
	told        bool   // the asker knows that it has to wait
	toldFull    bool
	toldKept    bool // the asker has the word of a quorum that it keeps the certificate

	leader    quorum.PublicKey // to which it has been forwarded, and that may be blamed for it
	passed    time.Time        // when it was
	forwards  int              // to how many leaders it has been given
	plain     bool             // it is small, and follows a message that has its receipt
	deferred  bool             // that leader has said why it waits
	delay     peer.Delay       // and this was why
	blocked   *address.Prefix  // the destination that it counts against, if that was
	led       bool             // this node has queued it because it was the leader itself
	takenOver bool             // this node has stopped waiting for the leader
	starved   bool             // and had waited in vain for its turn
}

func (s *send) remote() bool { return s.via != quorum.PublicKey{} }

// awaits reports whether an outbox's attestation is news to a send's asker.
func (s *send) awaits(a *mail.Attestation) bool {
	return s.last <= a.Position.Number && (s.state < accepted || a.Kept && !s.toldKept)
}

// calls holds the sends, stores their messages, and answers their askers.
type calls struct {
	view
	limits  *limits
	pending *pending
	monitor leaderMonitor

	byID map[call.ID]*send // those of this node's own clients
	// recounts are the calls that wait for the other members' hashes.
	recounts map[call.ID]*recount
}

// move is the only way in which a send's state changes.
func (cs *calls) move(s *send, state sendState) {
	if s.state == forwarded {
		cs.limits.credit.refund(cs.Env.Now, s)
	}
	if s.state = state; state == forwarded {
		cs.limits.credit.spend(s, cs.destination(s.delivery))
	}
}

// store puts a send's messages in their outbox.
func (cs *calls) store(s *send) error {
	old := cs.Ledger.Get(mail.Outbox, s.delivery.stream)
	if s.recount != nil {
		return cs.storeRecounted(s, old)
	}
	return cs.apply(s, old)
}

func (cs *calls) apply(s *send, old *stream.Entry) error {
	entry, err := cs.Ledger.Apply(&stream.Update{Stream: old.Stream, Messages: s.messages}, mail.Position{})
	cs.Book.Charge(cs.Book.Own(), old, entry)
	switch {
	case err != nil:
		cs.Env.Charge(s.host, time.Duration(len(freshOf(old, s.messages)))*spoiltWork)
	case entry.Forked && s.last > entry.Certain().Number:
		err = errForked
	}
	return err
}

// wait tells the asker why a send is not accepted yet, unless that would be no news.
func (cs *calls) wait(s *send, why peer.Delay) {
	switch full := why == peer.Full; {
	case s.state >= accepted:
	case s.remote():
		cs.Env.Send(chain.Contact{Key: s.via}, &peer.Deferred{Stream: s.delivery.stream, Number: s.last, Delay: why})
	case !s.told || full && !s.toldFull:
		s.told, s.toldFull = true, full
		cs.Env.Counters.Deferred++
		cs.Env.Reply(s.id, call.Waiting{Full: full}, false)
	}
}

// refuse ends a send that has no receipt. A member does not take its leader's word for the reason.
func (cs *calls) refuse(s *send, reason error) {
	switch {
	case s.state == ended:
		return
	case !s.remote():
		cs.Env.Counters.Refused += uint64(s.count)
		cs.Env.Refuse(s.id, reason)
	case errors.Is(reason, delivery.ErrCrowded):
		cs.Env.Send(chain.Contact{Key: s.via}, &peer.Deferred{Stream: s.delivery.stream, Number: s.last, Delay: peer.Crowded})
	default:
		cs.Env.Send(chain.Contact{Key: s.via}, &peer.Deferred{Stream: s.delivery.stream, Number: s.last, Delay: peer.Returned})
	}
	cs.end(s)
	cs.pending.retire(s.delivery)
}

func (cs *calls) refuseAll(d *pendingDelivery, reason error, which func(*send) bool) {
	for _, s := range slices.Clone(d.sends) {
		if which(s) {
			cs.refuse(s, reason)
		}
	}
}

// end forgets a send.
func (cs *calls) end(s *send) {
	cs.Env.Stop(&s.timer)
	cs.limits.waiting.Release(&s.hold)
	cs.move(s, ended)
	if s.messages = nil; !s.remote() {
		delete(cs.byID, s.id)
	}
	s.delivery.sends = slices.DeleteFunc(s.delivery.sends, func(other *send) bool { return other == s })
}
