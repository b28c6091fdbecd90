// Package registrant is a member's part in a network that keeps a register. Package register is an anchor's.
//
// Under a bound key a member begins a handover only while the anchors answer, and signs the link only once the register
// has entered its statement. Once the key has expired, the member asks the anchors for the link, and for a refounding
// if none comes. Under any other key the package sends nothing, sets no timer and holds nothing up.
package registrant

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A member that has sent its intent to the collectors alone sends it to all, if no entry has come after collectFor.
	collectFor   = time.Second
	resendIntent = 2 * time.Second
)

// Registrant is one node's part. It keeps nothing on the disk: the decision is the agreement's, and the anchors repeat
// their signatures.
type Registrant struct {
	term.Parts
	*filing
	news bool
}

// filing is what belongs to one term.
type filing struct {
	turns   turns
	answers answers
	revival revival

	wanted    time.Time // when the member last wanted to begin a handover, and could not
	reachable time.Time // when enough anchors last answered
	warned    bool

	early    map[quorum.PublicKey]quorum.Signature // intents that came before the decision
	intents  *quorum.Tally
	claim    *entry.Claim // once a quorum has signed its intents
	collects bool
	resend   env.Timer
	entry    *entry.Entry
}

// New returns the part.
func New(p term.Parts) *Registrant {
	r := &Registrant{Parts: p}
	r.filing = r.newFiling()
	return r
}

func (r *Registrant) newFiling() *filing {
	return &filing{
		turns: turns{env: r.Env, term: r.Term}, answers: answers{env: r.Env, term: r.Term}, revival: revival{Parts: r.Parts},
	}
}

// Begin drops what belonged to the last term.
func (r *Registrant) Begin() {
	r.turns.stop()
	r.revival.stop()
	r.Env.Stop(&r.resend)
	r.filing = r.newFiling()
	if t := r.Term; r.bound() && t.Census != nil {
		r.Env.Set(&r.revival.timer, max(t.Expiry(r.Env.Net).Sub(r.Env.Now), 0), r.pressOn)
	}
}

func (r *Registrant) bound() bool { return r.Term.Key != nil && r.Env.Net.Bound(r.Env.Now, r.Term.Key) }

func (r *Registrant) expired() bool { return !r.Env.Now.Before(r.Term.Expiry(r.Env.Net)) }

// TakeNews reports, once, that the answer of MayBegin, MayRequest or MaySign may have changed.
func (r *Registrant) TakeNews() bool {
	news := r.news
	r.news = false
	return news
}

// Rebind returns what a proposal should say of its children's register.
func (r *Registrant) Rebind(kind chain.Kind) *uint64 {
	if n := r.Env.Net; !n.Current(r.Term.Register) && kind != chain.Yield {
		return new(n.Register())
	}
	return nil
}

// MayBegin reports whether the member may wake the agreement, and otherwise works towards that.
// A section that sealed while the anchors were away would stop at once, and not only when its key expires.
func (r *Registrant) MayBegin() bool {
	if !r.bound() || r.Term.Agreement.Active() {
		return true
	}
	if r.expired() {
		return r.MayRequest()
	}
	if r.recentlyReached() {
		return true
	}
	r.wanted = r.Env.Now
	r.turns.start(r.ask)
	if params := &r.Env.Net.Params; !r.warned && r.turns.lapped() && r.Atlas.Age(r.Term.Key) > params.Renewal+params.Silence {
		r.warned = true
		r.Env.Log.Warn("the section's key is overdue, and too few anchors answer; its mail stops if the key expires",
			"expires", r.Term.Expiry(r.Env.Net))
	}
	return false
}

func (r *Registrant) recentlyReached() bool { return r.Env.Now.Sub(r.reachable) <= term.Tick(r.Env) }

// MayRequest reports whether the member may ask to close its key, and otherwise works towards that.
func (r *Registrant) MayRequest() bool {
	return !r.bound() || r.revival.gather(func() { r.news = true })
}

// MayGoWithout reports whether a recovering member that has copied so many others may stop waiting for the rest.
// That is so only under a refounded key, whose readers are told that mail may be missing.
func (r *Registrant) MayGoWithout(copied int) bool { return r.bound() && r.revival.outwaited(copied) }

// MaySign reports whether the member may sign the link of the statement that it has decided.
func (r *Registrant) MaySign() bool {
	n := r.Env.Net
	return !r.bound() || r.entry != nil && r.entry.Statement.Digest(n) == r.Term.Decided.Digest(n)
}

// Submit puts the decided statement to the register, if the key is bound.
func (r *Registrant) Submit() {
	if !r.bound() {
		return
	}
	t, n := r.Term, r.Env.Net
	digest := entry.IntentDigest(n, t.Decided.Digest(n))
	r.intents = n.NewTally(t.Roster, digest)
	for _, member := range t.Roster {
		if signature, came := r.early[member]; came {
			r.intents.Add(member, signature)
		}
	}
	intent := &peer.Intent{Key: t.Ref, Signature: r.Env.Sign(digest)}
	collectors, relied := t.Agreement.Collectors()
	r.collects = collectors.Has(t.Roster.Seat(r.Env.Self.Key))
	if !relied {
		r.retransmit(intent)
		return
	}
	for seat := range collectors.All() {
		r.Env.Promise(t.Members[seat].Contact, intent)
	}
	r.Env.Set(&r.resend, collectFor+r.Env.LoadSlack()/2, func() { r.retransmit(intent) })
}

// retransmit gives all members the intent, until there is an entry.
func (r *Registrant) retransmit(intent *peer.Intent) {
	if r.entry != nil || r.Term.Link != nil || !r.bound() {
		r.news = true
		return
	}
	r.Env.PromiseAll(r.Term.Members, &peer.Intent{Key: intent.Key, Signature: intent.Signature, Again: true})
	r.Env.Set(&r.resend, r.Env.Jitter(resendIntent+r.Env.LoadSlack()), func() { r.retransmit(intent) })
}

// Intent counts a member's intent, and asks the anchors once a quorum has signed.
func (r *Registrant) Intent(from quorum.PublicKey, m *peer.Intent) {
	t := r.Term
	switch {
	case m.Key.Generation < t.Ref.Generation && m.Again:
		r.Trust.SendHello(from) // The sender is sealed until it hears of the new key.
	case m.Key != t.Ref || !r.bound() || !t.Roster.Has(from):
	case t.Link != nil && m.Again:
		r.Env.Send(chain.Contact{Key: from}, &peer.Linked{Link: *t.Link})
	case r.entry != nil && m.Again:
		r.Env.Send(chain.Contact{Key: from}, &peer.Entered{Entry: *r.entry})
	case r.intents == nil && r.early == nil:
		r.early = map[quorum.PublicKey]quorum.Signature{from: m.Signature}
	case r.intents == nil:
		r.early[from] = m.Signature
	case r.claim == nil:
		r.intents.Add(from, m.Signature)
		r.file()
	}
}

// file makes the claim, if it can yet.
func (r *Registrant) file() {
	t := r.Term
	certificate, whole := r.intents.Certificate(t.Roster.Quorum())
	if !whole {
		return
	}
	claim := &entry.Claim{Succession: entry.Succession{Parent: *t.Key, Statement: *t.Decided}, Intents: &certificate}
	if t.Decided.Kind == chain.Absorb {
		if claim.Yield = r.yield(); claim.Yield == nil {
			return // Those that prevoted have it.
		}
	}
	r.claim = claim
	r.turns.stop()
	if r.collects {
		r.ask()
	}
	r.turns.start(r.ask)
}

// yield returns the link by which the sibling has yielded to this section, or nil.
func (r *Registrant) yield() *chain.Step {
	if !r.Term.Absorbs {
		return nil
	}
	sibling := r.Atlas.Head(r.Term.Prefix.Sibling().First())
	if link, accepted := r.Atlas.Successor(sibling.Ref.ID); accepted && link.Kind == chain.Yield {
		return &chain.Step{Parent: *sibling.Key, Link: *link}
	}
	return nil
}

// unheldYield returns that link, if the member has yet to hear that the anchors hold it.
func (r *Registrant) unheldYield() *chain.Step {
	if t := r.Term; !r.bound() || !t.Member || t.YieldHeld || t.Decided != nil {
		return nil
	}
	return r.yield()
}

// Changed tells the part that the atlas has.
func (r *Registrant) Changed() {
	if r.unheldYield() != nil {
		r.turns.start(r.ask)
	}
}

// ask sends the anchors the requests that the section needs answered, and reports whether there are any.
func (r *Registrant) ask() (needed bool) {
	yield := r.unheldYield()
	if yield != nil {
		r.toAnchors(&peer.Register{Key: r.Term.Ref, Yield: yield})
	}
	switch lately := r.Env.Now.Sub(r.wanted) <= r.Env.Net.Params.Silence; {
	case !r.bound():
		r.news = true
		return false
	case r.expired():
	case r.claim != nil && r.entry == nil && r.Term.Link == nil:
	case r.claim == nil && lately && !r.recentlyReached():
	default:
		return yield != nil
	}
	r.toAnchors(&peer.Register{Key: r.Term.Ref, Home: r.Atlas.Home(), Claim: r.claim})
	return true
}

func (r *Registrant) toAnchors(m peer.Message) {
	if anchors, _ := r.Env.Net.Registrar(r.Env.Now, r.Term.Key); anchors != nil {
		for _, anchor := range anchors.Contacts() {
			r.Env.Send(anchor, m)
		}
	}
}

// pressOn runs from the key's expiry on.
func (r *Registrant) pressOn() {
	if !r.bound() {
		return
	}
	patience := entry.Patience(r.Env.Net)
	r.Env.Set(&r.revival.timer, r.Env.Jitter(patience/4), r.pressOn)
	if !r.expired() || !r.Standing.Listed() {
		return
	}
	r.turns.start(r.ask)
	if request := r.revival.plea(); request != nil {
		request.Claim = r.claim
		r.toAnchors(request)
	}
	r.news = true
}

// Reachable takes an anchor's word, or those that another member has gathered.
func (r *Registrant) Reachable(from quorum.PublicKey, m *peer.Reachable) {
	t := r.Term
	var words []entry.Word
	switch {
	case m.Key != t.Ref || !r.bound():
	case !m.Yield && !r.recentlyReached():
		words = r.answers.addWords(from, m.Words, entry.Ready, t.Ref.ID)
	case m.Yield && r.unheldYield() != nil:
		words = r.answers.addWords(from, m.Words, entry.Yielded, r.yield().Link.Digest(r.Env.Net))
	case m.Yield && !t.YieldHeld && t.Roster.Has(from):
		r.Atlas.Await(func() { r.Reachable(from, m) }) // The yield itself has yet to come.
	}
	if words == nil {
		return
	}
	r.reachable, r.news = r.Env.Now, true
	t.YieldHeld = t.YieldHeld || m.Yield
	if len(m.Words) < len(words) || !t.Roster.Has(from) {
		r.Env.SendAll(t.Members, &peer.Reachable{Key: m.Key, Yield: m.Yield, Words: words})
	}
}

// Registered takes an anchor's signatures. It hands round the entry, or the link from an expired key, once there are
// enough. It returns that link with its checkpoint, for the node's own handover.
func (r *Registrant) Registered(from quorum.PublicKey, m *peer.Registered) []*peer.Linked {
	if m.Statement.Parent != r.Term.Ref.ID || !r.bound() {
		return nil
	}
	made, checkpoints := r.answers.addRegistered(from, m)
	if made == nil {
		return nil
	}
	if r.entry == nil {
		r.entry, r.news = made, true
		r.Env.SendAll(r.Term.Members, &peer.Entered{Entry: *made})
		for _, anchor := range r.keepers() {
			r.Env.Send(anchor.Contact, &peer.Entered{Entry: *made})
		}
	}
	if len(checkpoints) == 0 || !r.expired() {
		return nil
	}
	r.answers.forget()
	return r.revival.publish(made, checkpoints, r.keepers())
}

// keepers returns the anchors of the key's register, and those of the latest revision.
func (r *Registrant) keepers() (nodes []chain.Node) {
	anchors, _ := r.Env.Net.Registrar(r.Env.Now, r.Term.Key)
	for _, anchor := range slices.Concat(anchors.Contacts(), r.Env.Net.Latest().Contacts()) {
		nodes = append(nodes, chain.Node{Contact: anchor})
	}
	return term.Distinct(nodes)
}

// Entered takes the entry of the term's key from another member.
func (r *Registrant) Entered(m *peer.Entered) {
	if m.Statement.Parent != r.Term.Ref.ID || r.entry != nil || !r.bound() {
		return
	}
	if err := m.Check(r.Env.Net, r.Env.Now); err != nil {
		r.Env.Reject("entry of the register", err)
		return
	}
	r.entry, r.news = &m.Entry, true
}

// Overtaken takes an anchor's word for a later key, and trusts that key once enough anchors agree.
func (r *Registrant) Overtaken(from quorum.PublicKey, m *peer.Overtaken) {
	later := m.Key.Generation > r.Term.Ref.Generation && m.Key.Prefix.Contains(r.Atlas.Home())
	if later && r.bound() && r.expired() && r.answers.addOvertaken(from, m) {
		r.Atlas.TakeOrdered(&m.Key)
	}
}
