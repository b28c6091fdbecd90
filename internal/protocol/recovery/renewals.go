package recovery

import (
	"errors"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// maxRenewals is how many new keys a member is granted in a row, and how many it earns back in one renewal interval.
// A hostile member could ask without end, and each handover pauses the mail.
const maxRenewals = 4

// Renewals sends and grants recovering members' requests for a new key.
type Renewals struct {
	env  *env.Env
	term *term.Term

	peers     term.PerPeer[granted]
	requested bool
	wanted    bool
}

// granted is what one member has been granted.
type granted struct {
	key  chain.Ref // the last that it has asked to have renewed
	full time.Time // when it will have earned back all that it has been granted
}

func (r *Renewals) begin() { r.requested, r.wanted = false, false }

// Requested reports whether this member has asked to have the term's key renewed.
func (r *Renewals) Requested() bool { return r.requested }

// Wanted reports whether this or any other member waits for that.
func (r *Renewals) Wanted() bool { return r.wanted }

func (r *Renewals) request() {
	r.requested, r.wanted = true, true
	request := &peer.Renew{Key: r.term.Ref, Node: r.env.Self.Key}
	request.Signature = r.env.Repeat(request.Digest(r.env.Net))
	r.env.SendAll(r.term.Members, request)
}

// Grant takes a member's request, and reports whether it has granted it. A few members can start a handover,
// so a member that grants a request tells the rest, who count it too.
func (r *Renewals) Grant(from quorum.PublicKey, request *peer.Renew) bool {
	t, g := r.term, r.peers[request.Node]
	if g == nil || request.Key != t.Ref || !t.Member {
		return false
	}
	if !t.Roster.Has(from) || !t.Roster.Has(request.Node) || g.key == t.Ref {
		return false
	}
	interval := r.env.Net.Params.Renewal
	full := timer.Later(g.full, r.env.Now).Add(interval / maxRenewals)
	if full.Sub(r.env.Now) > interval {
		return false
	}
	if !r.env.Net.Signed(request.Node, request.Digest(r.env.Net), request.Signature) {
		r.env.Reject("request for a new key", errors.New("its signature is false"))
		return false
	}
	g.key, g.full, r.wanted = t.Ref, full, true
	r.env.SendAll(t.Members, request) // also if it has been passed on, since an accomplice may have told only a few
	return true
}
