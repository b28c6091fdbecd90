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

// The causes. An order mends all but the last three.
const (
	Waiting     Cause = "waiting"     // a quorum is up, but has restarted and waits for the absent, or for lost disks
	Unconfirmed Cause = "unconfirmed" // it has restarted, and makes no key until a neighbour's quorum answers
	Expired     Cause = "expired"     // a quorum is up, but the key has expired
	Untrusted   Cause = "untrusted"   // it serves, but some anchors hold only expired keys of it
	NoQuorum    Cause = "no-quorum"   // over a third are absent
	StateLost   Cause = "state-lost"  // no member holds the state with which the key began
	Stalled     Cause = "stalled"     // under a quorum serve, for none of those causes
	Disputed    Cause = "disputed"    // the members disagree on which key is theirs
	Silent      Cause = "silent"      // no member answers
)

// A section may be seen in the middle of a handover. So one that seems stalled is asked again, for so long.
const (
	stallPatience = 15 * time.Second
	stallPoll     = 500 * time.Millisecond
)

// Finding is one stopped section.
type Finding struct {
	chain.Trusted
	Cause  Cause
	Absent quorum.Seats
	// Behind says that the trusted anchor holds only an expired key of the section.
	Behind bool

	heard     int         // members that have answered, and hold no later key
	undecided int         // those of them that have decided on no successor
	premature bool        // too few survive for a refounding that is signed before the key has settled
	forgetful int         // members that have old or empty disks
	decided   bool        // some member has decided on a successor of the expired key
	waiters   []time.Time // when each of the members that wait has started
	census    *chain.Census
	agreed    *chain.Statement // the successor that a quorum has certified, if the key has expired
	root      quorum.Hash      // with which a refounding starts
}

// Rescuable reports whether an order can bring the section back.
func (f *Finding) Rescuable() bool {
	return f.Cause != Stalled && f.Cause != Disputed && f.Cause != Silent && !f.premature
}

func (f *Finding) refounds() bool { return f.Cause == NoQuorum || f.Cause == StateLost }

// mostForgot reports whether a quorum of the members are absent, or have old or empty disks.
func (f *Finding) mostForgot() bool { return f.forgetful+f.Absent.Len() >= f.Roster.Quorum() }

// Present is the number of members that are up.
func (f *Finding) Present() int { return len(f.Roster) - f.Absent.Len() }

// Findings returns the sections that have stopped, in tree order, and the number of all sections. A member is asked
// again if it was asked before the survey knew the key, since a handover in between looks like a state that is lost.
func (s *Survey) Findings(ctx context.Context, now time.Time) (stopped []*Finding, sections int) {
	for waited := time.Duration(0); ; waited += stallPoll {
		var again []chain.Contact
		latest := s.keys.latest()
		stopped = nil
		for _, key := range latest {
			f := s.find(ctx, now.Add(waited), key)
			if f.Cause != "" {
				stopped = append(stopped, f)
			}
			for _, member := range key.Roster {
				outdated := f.Cause != "" && s.reported[member] <= key.wave
				if api, ok := s.apis[member]; ok && (f.Cause == Stalled || outdated) {
					again = append(again, chain.Contact{Key: member, API: api})
				}
			}
		}
		if len(again) == 0 || waited >= stallPatience || ctx.Err() != nil {
			return stopped, len(latest)
		}
		s.nodes.Pause(ctx, stallPoll)
		for len(again) > 0 {
			again = s.describe(ctx, s.ask(ctx, again))
		}
	}
}

// find judges one section. The finding has no cause if the section has not stopped.
func (s *Survey) find(ctx context.Context, now time.Time, key *key) *Finding {
	f := &Finding{Trusted: key.Trusted, Absent: s.absent(key), census: key.census, root: key.Root}
	f.Behind = s.behind(now, key)
	noLater := func(r *order.Report) bool { return r.Key == key.Ref || r.Key.Generation < key.Generation }
	decided := s.under(key, func(r *order.Report) bool { return r.Decided != quorum.Hash{} })
	f.heard = s.count(key.Key, noLater)
	f.decided, f.undecided = decided > 0, f.heard-decided
	f.forgetful = s.count(key.Key, func(r *order.Report) bool { return r.Forgot })
	for _, member := range key.Roster {
		if r := s.reports[member]; r != nil && (r.Waiting || r.Unconfirmed) {
			f.waiters = append(f.waiters, r.Started)
		}
	}
	f.agreed = s.agreed(key)
	f.Cause = s.cause(now, key, f)
	if f.Cause == StateLost {
		f.Cause, f.root = s.survivingRoot(ctx, key)
	}
	few := f.Present() < order.Vouching(f.Roster, f.Absent)
	f.premature = f.refounds() && few && now.Before(order.Settled(s.net, f.Birth))
	return f
}

// cause returns why a section has stopped, or nothing if it has not.
func (s *Survey) cause(now time.Time, key *key, f *Finding) Cause {
	// A member that has decided on the key holds its root, though it may have missed the link.
	holdsRoot := func(r *order.Report) bool { return r.Root == key.Root || slices.Contains(key.Origins, r.Decided) }
	answered := s.count(key.Key, func(*order.Report) bool { return true })
	// A member that only its fellows can reach is taken to serve, if any of them does.
	serving := s.under(key, func(r *order.Report) bool { return r.Serving })
	serves := key.Live(s.net, now) && serving > 0 && serving+f.Present()-len(s.reached(key.Roster)) >= key.Roster.Quorum()
	waits := f.Absent != 0 && s.under(key, func(r *order.Report) bool { return r.Waiting }) > 0
	unconfirmed := s.under(key, func(r *order.Report) bool { return r.Unconfirmed })
	renews := unconfirmed == 0 || f.Present()-unconfirmed >= key.Roster.Quorum()
	unaware, needed := s.Unaware(key.Ref)
	switch {
	case answered == 0:
		return Silent
	case s.disputed(now, key, f.agreed), (!serves || !renews) && s.outdated(key):
		return Disputed
	case serves && f.Behind, serves && needed > 0 && len(unaware) > 0:
		return Untrusted
	case f.agreed != nil:
		return Expired
	case key.census == nil && key.Live(s.net, now):
		return Stalled // Its members should be about to hear of the key.
	case key.census == nil:
		return Expired // Its members have the census, and learn from the order that the key counts.
	case s.count(key.Key, holdsRoot) == 0:
		return StateLost
	case f.Present() < key.Roster.Quorum():
		return NoQuorum
	case !key.Live(s.net, now):
		return Expired
	case serving < key.Roster.Quorum() && waits, f.forgetful >= key.Roster.Quorum():
		return Waiting
	case !renews:
		return Unconfirmed
	case !serves:
		return Stalled
	}
	return ""
}

// under counts the members that report a key as theirs, and pass a test.
func (s *Survey) under(key *key, test func(*order.Report) bool) int {
	return s.count(key.Key, func(r *order.Report) bool { return r.Key == key.Ref && test(r) })
}

// outdated reports whether the section seems to have another key, to which no links lead from the anchor's.
// It takes the word of over a third of the members, or of anchors that could withhold their votes anyway.
func (s *Survey) outdated(key *key) bool {
	elsewhere := func(r *order.Report) bool { return r.Key != key.Ref && r.Key.Generation >= key.Generation }
	ahead := func(a *anchorView) bool { return a.newest.overlapping(key.Prefix) > key.Generation }
	return s.count(key.Key, elsewhere) >= key.Roster.Witnesses() || s.blocking(ahead)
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
//
// Those members may have left, or have old disks. So they cast no doubt on a step that is witnessed.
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
		if len(s.keys.successors[step.Link.Parent]) > 1 {
			return true
		}
		return doubts && forgeable && (step.Link.Parent == key.Ref.ID || !s.witnessed(now, step, key))
	})
}

// witnessed reports whether a step to a key has been taken by anchors of which every checkpoint needs one, or the key
// has been accepted by over a third of a neighbour to which live keys lead. Those anchors' keys may have expired since,
// as a stopped section's do.
func (s *Survey) witnessed(now time.Time, step chain.Step, subject *key) bool {
	accepts := func(r *order.Report) bool { return slices.Contains(r.Neighbours, subject.Ref) }
	vouches := func(neighbour *key) bool {
		if !neighbour.Prefix.Neighbours(subject.Prefix) || !neighbour.Live(s.net, now) || s.behind(now, neighbour) {
			return false
		}
		return s.under(neighbour, accepts) >= neighbour.Roster.Witnesses()
	}
	passed := func(a *anchorView) bool { return s.passed(a, step, subject.Prefix) }
	return s.blocking(passed) || slices.ContainsFunc(s.keys.all, vouches)
}

// behind reports whether the way from the anchor's keys to a key has a link from one that has expired.
func (s *Survey) behind(now time.Time, key *key) bool {
	return slices.ContainsFunc(key.steps, func(step chain.Step) bool { return !step.Parent.Live(s.net, now) })
}

// survivingRoot finds the newest ancestor of a key, since its last split or merge, whose state some member holds.
func (s *Survey) survivingRoot(ctx context.Context, key *key) (Cause, quorum.Hash) {
	for _, api := range slices.Concat(s.reached(key.Roster), []string{s.anchor}, s.beside(key)) {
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

// beside returns the APIs of a key's neighbours' members that have answered.
func (s *Survey) beside(key *key) (apis []string) {
	for _, other := range s.keys.all {
		if other.Prefix.Neighbours(key.Prefix) {
			apis = append(apis, s.reached(other.Roster)...)
		}
	}
	return apis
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
	if f.refounds() {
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
	why, cure, risk = f.explain(n, now)
	if keepers, _ := n.Registrar(now, f.Key); keepers != nil && !keepers.SameAnchors(n.Latest()) {
		cure += "; only the former anchors can enter its next key, so start them or, if they are lost, " +
			"publish a revision with `--overlap 0s`"
	}
	return why, cure, risk
}

func (f *Finding) explain(n *chain.Network, now time.Time) (why, cure, risk string) {
	expiry := f.Expiry(n).Format(time.RFC3339)
	up := fmt.Sprintf("%d of %d members are up", f.Present(), len(f.Roster))
	refound := fmt.Sprintf("founds it again from those %d", f.Present())
	switch settled := order.Settled(n, f.Birth); {
	case f.premature:
		refound = "none yet: the absent could return and make a key without these, so run this again after " +
			settled.Format(time.RFC3339)
	case now.Before(settled):
		refound += ", at " + settled.Format(time.RFC3339) + ", when its key has expired by every clock"
	}
	const cutOff = "if the absent are only cut off, the key may fork, and mail with receipts may be lost"
	needed := make(quorum.Roster, f.Present()).Quorum()
	few := fmt.Sprintf("%d of those that are up can take the section over, and %d can fork its key or lose its mail",
		needed, 2*needed-f.Present())
	lostDisks := fmt.Sprintf("mail that was only on the disks that %d members have lost is lost", f.forgetful)
	if f.Absent != 0 {
		lostDisks += "; " + cutOff
	}
	switch f.Cause {
	case Waiting:
		if f.mostForgot() {
			return up + ", but too many have old or empty disks", "goes on with what the members hold", lostDisks
		}
		return up + ", but some have restarted and wait for the rest", "ends the wait for the absent", cutOff
	case Unconfirmed:
		risk = "if most of its disks were restored, the key may fork, and mail with receipts may be lost"
		if f.Absent != 0 {
			risk += "; " + cutOff
		}
		return up + ", but they have restarted, and no neighbour has confirmed their key, which expires at " + expiry,
			"lets it make its next key", risk
	case Expired:
		if risk = cutOff; f.Absent == 0 {
			risk = "none, unless a quorum of its members has turned hostile since"
		}
		if f.mostForgot() {
			risk = lostDisks
		}
		return up + ", but its key expired at " + expiry, "has the anchors confirm one successor of that key", risk
	case Untrusted:
		return "it serves, but some anchors hold only an expired key of it",
			"has each of them trust its present key, when that anchor's operator signs",
			"none, unless a quorum of its former members has turned hostile"
	case NoQuorum:
		return fmt.Sprintf("%s, and it needs %d", up, f.Roster.Quorum()), refound,
			"mail that only the absent hold is missing until they return; " + few + "; " + cutOff
	case StateLost:
		return up + ", but all their disks are older than its key", refound,
			"mail that came after those disks were copied is lost; " + few
	case Stalled:
		return up + ", but too few of them serve", "none: `lanternet status` at each member says what it waits for", ""
	case Disputed:
		return "its members disagree on which key is theirs",
			"if your anchor was away, give --node one that stayed and that you trust; " +
				"otherwise find out which branch is real, and name a node on it to `lanternet checkpoint`", ""
	case Silent:
	}
	return "no member that holds its state answers", "none: start at least one such member", ""
}
