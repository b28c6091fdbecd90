package chain

import (
	"cmp"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Most of a long proof is links that each follow the one before. Those are
// written short: without a parent, and with only the differences from that link.

// The forms of a link in a proof. A change that adds n members is shortChange + n.
const (
	wholeLink = iota
	shortRenewal
	shortChange
)

// form returns how l is written after another link, or first if that is nil.
func (l *Link) form(before *Link) int {
	cert := &l.Certificate
	switch {
	case before == nil || l.Parent != quorum.Hash{} || l.Birth.Before(before.Birth) || l.Half != nil:
	case l.Rebind != nil || l.Entered:
	case !cert.Joint || cert.Key == nil || len(cert.Signatures) != 1:
	case l.Kind == Renew && len(l.Children) == 0:
		return shortRenewal
	case l.Kind == Change && len(l.Children) == 1:
		return shortChange + len(l.Children[0].Added)
	}
	return wholeLink
}

func codeLinks(c *wire.Coder, links *[]Link) {
	n := len(*links)
	wire.Small(c, &n, PageLinks)
	var before *Link
	var kept quorum.Seats // by the last link that changed members
	for i := range n {
		if c.Reading() {
			if c.Require(c.Remaining() > 0, "cut short"); c.Remaining() == 0 {
				return
			}
			*links = append(*links, Link{})
		}
		link := &(*links)[i]
		form := link.form(before)
		if wire.Small(c, &form, shortChange+quorum.MaxSeats); form == wholeLink || before == nil {
			link.Code(c)
		} else {
			link.codeShort(c, form, before, kept)
		}
		c.Require(form == link.form(before), "a link is not in its shortest form")
		if before = link; len(link.Children) > 0 {
			kept = link.Children[0].Kept
		}
	}
}

func (l *Link) codeShort(c *wire.Coder, form int, before *Link, kept quorum.Seats) {
	since := l.Birth.UnixMilli() - before.Birth.UnixMilli()
	if c.Reading() {
		since, l.Certificate = 0, quorum.Certificate{Joint: true, Key: new(quorum.PublicKey), Signatures: make([]quorum.Signature, 1)}
	}
	if wire.Small(c, &since, wire.LastMillisecond-before.Birth.UnixMilli()); c.Reading() {
		l.Birth = time.UnixMilli(before.Birth.UnixMilli() + since).UTC()
	}
	l.Roots[0].Code(c)
	if form >= shortChange {
		if c.Reading() {
			l.Kind, l.Children = Change, make([]Diff, 1)
			l.Children[0].Added = append(l.Children[0].Added, make(quorum.Roster, form-shortChange)...)
		}
		diff := &l.Children[0]
		codeAgainst(c, &diff.Kept, kept)
		for i := range diff.Added {
			diff.Added[i].Code(c)
		}
		diff.Census.Code(c)
	}
	codeAgainst(c, &l.Certificate.Signers, before.Certificate.Signers)
	l.Certificate.Key.Code(c)
	l.Certificate.Signatures[0].Code(c)
}

// codeAgainst codes the seats in which one set differs from another.
func codeAgainst(c *wire.Coder, seats *quorum.Seats, other quorum.Seats) {
	difference := *seats ^ other
	if difference.Code(c); c.Reading() {
		*seats = difference ^ other
	}
}

// Sift divides the links of a proof into those that v has accepted, with their parents filled in, and the rest.
func (v *Verifier) Sift(links []Link) (accepted, rest []Link) {
	var last quorum.Hash // the key that the link before made, if that link is accepted
	for _, link := range links {
		link.Parent, last = cmp.Or(link.Parent, last), quorum.Hash{}
		successor, ok := v.Successor(link.Parent)
		if !ok || successor.Digest(v.network) != link.Digest(v.network) {
			rest = append(rest, link)
			continue
		}
		accepted = append(accepted, link)
		if parent, ok := v.Lookup(link.Parent); ok {
			if children, _ := link.Apply(v.network, parent.Key); len(children) > 0 {
				last = children[len(children)-1].ID(v.network)
			}
		}
	}
	return accepted, rest
}
