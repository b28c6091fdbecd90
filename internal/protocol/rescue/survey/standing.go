package survey

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// draftsPerPage fill a page to under three quarters, with keys of 32 seats and the signatures of 32 anchors.
const draftsPerPage = 16

// Standing is one operator's word that some sections have stopped, for as long as that operator's command waits.
// After each survey it signs whatever those sections need now, so nobody has to sign twice.
//
// The invariant: it signs only what a survey has just borne out, for a key that the operator has seen, and calls no
// member absent that the operator has not. model/standing_test.go searches the rule for a key that expires meanwhile.
type Standing struct {
	net      *chain.Network
	secrets  []*quorum.Secret
	until    time.Time
	consents map[chain.Ref]*consent
}

// consent is the word about one key.
type consent struct {
	agreed  *Finding
	given   time.Time // when the survey began that the operator has seen
	draft   *Draft    // the last that was signed
	sighted time.Time // when the last survey began in which a quorum showed the key as stopped
	// busyUntil leaves time to carry a whole order out. A second refounding could split the anchors' votes.
	busyUntil time.Time
}

// Progress is what has become of the sections that an operator has agreed to.
type Progress struct {
	Gathering int           // lack signatures
	Ordered   int           // have their orders, and have yet to go on
	Unseen    int           // were not shown as stopped by enough members
	Beyond    []*Finding    // need more than the operator has agreed to
	Delivered []order.Entry // in this step
}

// Waits reports whether a later step may bring some section back.
func (p Progress) Waits() bool { return p.Gathering+p.Ordered+p.Unseen > 0 }

// NewStanding returns the word of the operator who holds some anchors' keys. It lasts as long as an order.
func NewStanding(n *chain.Network, secrets []*quorum.Secret, given time.Time) *Standing {
	return &Standing{n, secrets, (&order.Terms{Issued: given}).Until(n), map[chain.Ref]*consent{}}
}

// Until returns when the word lapses.
func (st *Standing) Until() time.Time { return st.until }

// Agree adds a finding of the survey that began at some time, with the draft that the operator has signed for it.
func (st *Standing) Agree(f *Finding, began time.Time, signed *Draft) {
	st.consents[f.Ref] = &consent{agreed: f, given: began, draft: signed, sighted: began}
}

// patience is the longest gap between two sightings of a key that was live at the first, and the time that an order
// is given. It is an hour by default. A survey takes some seconds however short the keys' lives are.
func (st *Standing) patience() time.Duration { return max(st.net.Params.Lifetime/6, time.Minute) }

// Step signs for the findings of a survey, exchanges signatures with the other operators, and hands out the entries
// that are whole. The error says that the others cannot see these signatures.
func (st *Standing) Step(ctx context.Context, s *Survey, findings []*Finding, began time.Time) (Progress, error) {
	st.net = s.net // A refounding names the latest revision, so all operators must follow that.
	var p Progress
	var drafts []*Draft
	posted := st.read(ctx, s)
	for _, f := range findings {
		c := st.consents[f.Ref]
		if c != nil && f.Cause != Untrusted {
			st.advance(c, f, began, posted[f.Ref], &p)
			drafts = append(drafts, c.draft)
		} else if st.underWay(f, began) {
			p.Ordered++
		}
	}
	if len(p.Delivered) > 0 {
		s.Deliver(ctx, p.Delivered)
	}
	var pages [][]byte
	for some := range slices.Chunk(drafts, draftsPerPage) {
		page, err := File(st.net, some)
		if err != nil {
			return p, err
		}
		pages = append(pages, page)
	}
	return p, s.board().Post(ctx, st.secrets, began, pages)
}

// underWay reports whether a finding's key has lately followed one that the operator has agreed to.
// An order may take a section through an interim key, and the anchors may be the last to hear of its next.
func (st *Standing) underWay(f *Finding, began time.Time) bool {
	for key, c := range st.consents {
		follows := key.Prefix.Overlaps(f.Prefix) && key.Generation < f.Generation
		if follows && began.Sub(c.sighted) <= st.patience() {
			return true
		}
	}
	return false
}

// read returns the drafts that are posted for each key. A page that is damaged has none.
func (st *Standing) read(ctx context.Context, s *Survey) map[chain.Ref][]*Draft {
	posted := map[chain.Ref][]*Draft{}
	for _, page := range s.board().Read(ctx) {
		drafts, _ := Parse(st.net, page)
		for key, d := range drafts {
			posted[key] = append(posted[key], d)
		}
	}
	return posted
}

// advance takes one section as far as the operator's word goes.
func (st *Standing) advance(c *consent, f *Finding, began time.Time, posted []*Draft, p *Progress) {
	// While nobody looked, a live key may have got a successor, and its former members may have turned since.
	lostSight := c.sighted.Before(f.Expiry(st.net)) && began.Sub(c.sighted) > st.patience()
	if lostSight || c.unvouched(st.net, f, began) || !began.Before(st.until) {
		p.Beyond = append(p.Beyond, f)
		return
	}
	seen := f.Rescuable() && (f.sighted(c.early(st.net)) || f == c.agreed)
	if seen {
		c.sighted = began
	}
	switch {
	case began.Before(c.busyUntil):
		p.Ordered++
	case !seen:
		p.Unseen++
	case !st.sign(c, f, began, posted):
		p.Beyond = append(p.Beyond, f)
	default:
		st.complete(c, began, p)
	}
}

// early reports whether the key could still get a successor without the anchors, after the operator had agreed.
func (c *consent) early(n *chain.Network) bool {
	return c.given.Before(order.Settled(n, c.agreed.Birth))
}

// unvouched reports whether only a person can now say that the absent have made no successor before the key's expiry.
// That is so if the survivors that have decided on none are too few to be in every quorum.
func (c *consent) unvouched(n *chain.Network, f *Finding, began time.Time) bool {
	able := f.Present() - (f.heard - f.undecided)
	late := !began.Before(order.Settled(n, f.Birth))
	return f.refounds() && c.early(n) && (f.premature || late && able < order.Blocking(f.Roster))
}

// sighted reports whether a quorum of those who would go on have shown that they hold no later key. After an early
// word, those that have decided on none must also be in every quorum of the key.
func (f *Finding) sighted(early bool) bool {
	if !f.refounds() {
		return f.heard >= f.Roster.Quorum()
	}
	vouched := !early || f.undecided >= order.Blocking(f.Roster)
	return vouched && f.heard >= make(quorum.Roster, f.Present()).Quorum()
}

// riskier reports whether the cure now has a risk that it had not at an earlier finding.
func (f *Finding) riskier(earlier *Finding) bool {
	if f.refounds() {
		return f.Cause != earlier.Cause || f.root != earlier.root
	}
	return f.mostForgot() && !earlier.mostForgot()
}

// sign chooses a draft and signs it, or reports that the section needs more than the operator has agreed to.
// All operators choose alike: a draft that is whole, or else the one that most of them can sign, and then the oldest.
func (st *Standing) sign(c *consent, f *Finding, began time.Time, posted []*Draft) bool {
	if f.riskier(c.agreed) {
		return false
	}
	fresh := newDraft(st.net, f.terms(st.net, began, f.Absent&c.agreed.Absent))
	drafts := append([]*Draft{c.draft, fresh}, posted...)
	missing := map[*Draft]int{}
	drafts = slices.DeleteFunc(drafts, func(d *Draft) bool {
		beyond := d.Terms.Issued.After(began) || d.Terms.Absent&^c.agreed.Absent != 0
		return beyond || f.outlived(st.net, began, d) || f.Draft(st.net, began, d) != d
	})
	for _, d := range drafts {
		for _, other := range drafts {
			d.AdoptGenuine(st.net, &other.Draft)
		}
		_, missing[d] = d.Entry(st.net)
	}
	if len(drafts) == 0 {
		return false
	}
	c.draft = slices.MinFunc(drafts, func(a, b *Draft) int {
		return cmp.Or(
			cmp.Compare(min(missing[a], 1), min(missing[b], 1)), cmp.Compare(a.Terms.Absent.Len(), b.Terms.Absent.Len()),
			a.Terms.Issued.Compare(b.Terms.Issued), bytes.Compare(a.Key.ID[:], b.Key.ID[:]))
	})
	for _, secret := range st.secrets {
		if c.draft.Sign(st.net, secret) != nil {
			return false
		}
	}
	return true
}

// outlived reports whether the successor on which the members have agreed has expired since a draft was made.
// Anchors that have restarted would confirm only that successor under the draft, and not the key that must follow it.
func (f *Finding) outlived(n *chain.Network, now time.Time, d *Draft) bool {
	if f.agreed == nil {
		return false
	}
	expiry := f.agreed.Birth.Add(n.Params.Lifetime)
	return d.Terms.Issued.Before(expiry) && !now.Before(expiry)
}

// complete has a draft delivered if it is whole.
func (st *Standing) complete(c *consent, began time.Time, p *Progress) {
	entry, missing := c.draft.Entry(st.net)
	if missing > 0 {
		p.Gathering++
		return
	}
	c.busyUntil = began
	if entry.Refounds() {
		c.busyUntil = timer.Later(began, entry.Settled(st.net))
	}
	c.busyUntil = c.busyUntil.Add(st.patience())
	p.Ordered, p.Delivered = p.Ordered+1, append(p.Delivered, entry)
}
