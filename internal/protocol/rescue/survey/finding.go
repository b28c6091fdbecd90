package survey

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// Cause is why a section has stopped.
type Cause string

// The causes. An order mends all but the last two.
const (
	Waiting   Cause = "waiting"    // a quorum is up, but has restarted and waits for the absent
	Expired   Cause = "expired"    // a quorum is up, but the key has expired
	Untrusted Cause = "untrusted"  // it serves, but the anchor holds only an expired key of it
	NoQuorum  Cause = "no-quorum"  // over a third are absent
	StateLost Cause = "state-lost" // no member holds the state with which the key began
	Disputed  Cause = "disputed"   // the members disagree on which key is theirs
	Silent    Cause = "silent"     // no member answers
)

// Finding is one stopped section.
type Finding struct {
	chain.Trusted
	Cause  Cause
	Absent quorum.Seats

	census *chain.Census
	agreed *chain.Statement // the successor that a quorum has certified, if the key has expired
	root   quorum.Hash      // with which a refounding starts
}

// Rescuable reports whether an order can bring the section back.
func (f *Finding) Rescuable() bool { return f.Cause != Disputed && f.Cause != Silent }

// Present is the number of members that are up.
func (f *Finding) Present() int { return len(f.Roster) - f.Absent.Len() }

// Findings returns the sections that have stopped, in tree order, and the number of all sections.
func (s *Survey) Findings(ctx context.Context, now time.Time) (stopped []*Finding, sections int) {
	latest := s.keys.latest()
	for _, key := range latest {
		f := &Finding{Trusted: key.Trusted, Absent: s.absent(key), census: key.census, root: key.Root}
		f.agreed = s.agreed(key)
		if f.Cause = s.cause(now, key, f); f.Cause == StateLost {
			f.Cause, f.root = s.survivingRoot(ctx, key)
		}
		if f.Cause != "" {
			stopped = append(stopped, f)
		}
	}
	return stopped, len(latest)
}

// cause returns why a section has stopped, or nothing if it has not.
func (s *Survey) cause(now time.Time, key *key, f *Finding) Cause {
	under := func(test func(*order.Report) bool) int {
		return s.count(key.Key, func(r *order.Report) bool { return r.Key == key.Ref && test(r) })
	}
	expired := func(step chain.Step) bool { return !step.Parent.Live(s.net, now) }
	// A member that has decided on the key holds its root, though it may have missed the link.
	holdsRoot := func(r *order.Report) bool { return r.Root == key.Root || slices.Contains(key.Origins, r.Decided) }
	switch serving := under(func(r *order.Report) bool { return r.Serving }); {
	case s.count(key.Key, func(*order.Report) bool { return true }) == 0:
		return Silent
	case s.disputed(now, key, f.agreed):
		return Disputed
	case serving >= key.Roster.Quorum() && slices.ContainsFunc(key.steps, expired):
		return Untrusted
	case f.agreed != nil:
		return Expired
	case key.census == nil && key.Live(s.net, now):
		return "" // Its members are about to hear of the key.
	case key.census == nil:
		return Expired // Its members have the census, and learn from the order that the key counts.
	case s.count(key.Key, holdsRoot) == 0:
		return StateLost
	case f.Present() < key.Roster.Quorum():
		return NoQuorum
	case !key.Live(s.net, now):
		return Expired
	case serving < key.Roster.Quorum() && f.Absent != 0 && under(func(r *order.Report) bool { return r.Waiting }) > 0:
		return Waiting
	}
	return ""
}

// count counts the members of a key whose reports are about its addresses, and pass a test.
func (s *Survey) count(key *chain.Key, test func(*order.Report) bool) (count int) {
	for _, member := range key.Roster {
		if r := s.reports[member]; r != nil && r.Key.Prefix.Overlaps(key.Prefix) && test(r) {
			count++
		}
	}
	return count
}

// absent returns the members that have not answered the survey, and that most of their fellows cannot reach either.
// A member may serve no API, and the operator's own line may be at fault.
func (s *Survey) absent(key *key) (absent quorum.Seats) {
	for seat, member := range key.Roster {
		missing := s.count(key.Key, func(r *order.Report) bool { return r.Key == key.Ref && r.Missing.Has(seat) })
		reaching := s.count(key.Key, func(r *order.Report) bool { return r.Key == key.Ref && !r.Missing.Has(seat) })
		if s.reports[member] == nil && missing >= reaching {
			absent = absent.With(seat)
		}
	}
	return absent
}

// agreed notes the certified links that members report from a key, and returns the statement of one, or nil.
func (s *Survey) agreed(key *key) (next *chain.Statement) {
	for _, member := range key.Roster {
		r := s.reports[member]
		if r == nil || r.Link == nil || r.Link.Kind == chain.Refound {
			continue
		}
		if _, err := r.Link.Apply(s.net, key.Key); err != nil {
			continue
		}
		if s.keys.successors[key.Ref.ID][r.Link.Digest(s.net)] || r.Link.Certified(s.net, key.Key) == nil {
			s.keys.noteLink(r.Link)
			next = &r.Link.Statement
		}
	}
	return next
}

// disputed reports whether some link beyond the anchor's keys has a rival, or may be forged. Whoever has kept an
// expired key's secrets can certify a link, so most of that key's members that answer must have signed or passed it.
// Unless all of them have, they must also be more than a hostile third. The same goes for a refounding of any key,
// since retired anchors can certify one.
func (s *Survey) disputed(now time.Time, key *key, agreed *chain.Statement) bool {
	steps := slices.Clip(key.steps)
	if agreed != nil {
		steps = append(steps, chain.Step{Parent: *key.Key, Link: chain.Link{Statement: *agreed}})
	}
	return slices.ContainsFunc(steps, func(step chain.Step) bool {
		parent, digest := &step.Parent, step.Link.Digest(s.net)
		follows := func(r *order.Report) bool { return r.Key.Generation > parent.Generation || r.Decided == digest }
		followers := s.count(parent, follows)
		others := s.count(parent, func(r *order.Report) bool { return !follows(r) })
		doubts := others > followers || others > 0 && followers < parent.Roster.Witnesses()
		forgeable := step.Link.Kind == chain.Refound || !parent.Live(s.net, now)
		return len(s.keys.successors[step.Link.Parent]) > 1 || doubts && forgeable
	})
}

// survivingRoot finds the newest ancestor of a key, since its last split or merge, whose state some member holds.
func (s *Survey) survivingRoot(ctx context.Context, key *key) (Cause, quorum.Hash) {
	for _, api := range append(s.reached(key.Roster), s.anchor) {
		answer, err := s.nodes.Survey(ctx, api, order.Question{Describe: &key.Ref})
		if err != nil || answer.Description == nil {
			continue
		}
		child := key.Ref
		for _, step := range answer.Description.Steps {
			if step.Parent.Prefix != key.Prefix || !chain.Make(s.net, []chain.Step{step}, child) {
				break
			}
			if s.count(key.Key, func(r *order.Report) bool { return r.Root == step.Parent.Root }) > 0 {
				return StateLost, step.Parent.Root
			}
			child = step.Parent.Ref(s.net)
		}
	}
	return Silent, quorum.Hash{}
}

// reached returns the APIs of the members that have answered.
func (s *Survey) reached(roster quorum.Roster) (apis []string) {
	for _, member := range roster {
		if api, ok := s.apis[member]; ok {
			apis = append(apis, api)
		}
	}
	return apis
}

// terms returns what an order is to say of the section, given when it is drafted and whom it calls absent.
func (f *Finding) terms(n *chain.Network, issued time.Time, absent quorum.Seats) order.Terms {
	terms := order.Terms{Key: *f.Key, Absent: absent, Issued: chain.Millis(issued), Next: f.agreed}
	if f.Cause == Untrusted {
		terms.Absent = 0 // It evicts them by itself.
	}
	if f.Cause == NoQuorum || f.Cause == StateLost {
		terms.Next = &chain.Statement{
			Parent: f.Ref.ID, Kind: chain.Refound, Birth: timer.Later(terms.Issued, f.Expiry(n)), Under: n.LatestID(),
			Roots:    [2]quorum.Hash{f.root},
			Children: []chain.Diff{chain.NewDiff(n, f.Roster, order.Survivors(f.census, absent))},
		}
	}
	return terms
}

// Explain says why the section has stopped, what an order would do, and what that would risk.
func (f *Finding) Explain(n *chain.Network, now time.Time) (why, cure, risk string) {
	expiry := f.Expiry(n).Format(time.RFC3339)
	up := fmt.Sprintf("%d of %d members are up", f.Present(), len(f.Roster))
	refound := fmt.Sprintf("founds it again from those %d", f.Present())
	if settled := (&order.Terms{Key: *f.Key}).Settled(n); now.Before(settled) {
		refound += ", at " + settled.Format(time.RFC3339) + ", when its key has expired by every clock"
	}
	const cutOff = "if the absent are only cut off, the key may fork, and mail with receipts may be lost"
	needed := make(quorum.Roster, f.Present()).Quorum()
	few := fmt.Sprintf("%d of those that are up can take the section over, and %d can fork its key or lose its mail",
		needed, 2*needed-f.Present())
	switch f.Cause {
	case Waiting:
		return up + ", but some have restarted and wait for the rest", "ends the wait for the absent", cutOff
	case Expired:
		if risk = cutOff; f.Absent == 0 {
			risk = "none, unless a quorum of its members has turned hostile since"
		}
		return up + ", but its key expired at " + expiry, "has the anchors confirm one successor of that key", risk
	case Untrusted:
		return "it serves, but the anchor's key of it has expired", "has the anchors trust its present key",
			"none, unless a quorum of its former members has turned hostile"
	case NoQuorum:
		return fmt.Sprintf("%s, and it needs %d", up, f.Roster.Quorum()), refound,
			"mail that only the absent hold is missing until they return; " + few + "; " + cutOff
	case StateLost:
		return up + ", but all their disks are older than its key", refound,
			"mail that came after those disks were copied is lost; " + few
	case Disputed:
		return "its members disagree on which key is theirs",
			"none: find out which branch is real, and name a node on it to `lanternet checkpoint`", ""
	case Silent:
	}
	return "no member that holds its state answers", "none: start at least one such member", ""
}
