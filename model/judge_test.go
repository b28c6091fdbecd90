package model

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
)

// One stream passes from a source to a destination and its reader. Each section is three honest members and a liar,
// so two honest members make a quorum. The sender signs two messages, and an old copy of it a rival of either.

// place is a position of that stream.
type place uint8

const (
	start place = iota
	one
	two
	rivalOne
	rivalTwo // follows one
	places
)

var (
	placeNames = [places]string{"-", "a", "aa", "b", "ab"}
	before     = [places]place{start, start, one, start, one}
	numberOf   = [places]int{0, 1, 2, 1, 2}
)

func (p place) String() string { return placeNames[p] }

// passes reports whether the chain that ends at p has q.
func (p place) passes(q place) bool { return q == start || p == q || before[p] == q }

func (p place) rivals(q place) bool { return !p.passes(q) && !q.passes(p) }

type placeSet uint8

func (s placeSet) has(p place) bool      { return s&(1<<p) != 0 }
func (s placeSet) with(p place) placeSet { return s | 1<<p }

func (s placeSet) any(test func(place) bool) bool {
	for p := range places {
		if s.has(p) && test(p) {
			return true
		}
	}
	return false
}

func (s placeSet) String() (names string) {
	for p := range places {
		if s.has(p) {
			names += p.String() + ";"
		}
	}
	return "[" + names + "]"
}

// sourceBox is one member's outbox. It has the messages after Released.
type sourceBox struct {
	Released, Head place
	Doubted        bool
}

type era uint8

const (
	early      era = iota
	revived        // all evidence has expired, and both sections have made a root
	handedOver     // the destination has made a second
	stranded       // the source has lost its quorum for good, and its key has expired
)

type passage struct {
	Era    era
	Signed placeSet
	Source [3]sourceBox
	Inbox  [3]place
	// Rooted is the inbox's head in the destination's root. Acknowledged mail has left no hash but the last.
	Rooted, Read, Acknowledged place
	// Evidence under live keys. A receipt is Final or Partial.
	Certified, Provisional, Final, Partial placeSet
	// What the sender has ever been told.
	Accepted, Receipted placeSet
	// Misread says that the reader has taken a rival of what had been promised by then.
	Misread bool
}

// sorted gives states that differ only in the members' order one spelling.
func (s passage) sorted() passage {
	slices.Sort(s.Inbox[:])
	slices.SortFunc(s.Source[:], func(a, b sourceBox) int { return cmp.Compare(a.rank(), b.rank()) })
	return s
}

func (b sourceBox) rank() place {
	if b.Doubted {
		return (places+b.Released)*places + b.Head
	}
	return b.Released*places + b.Head
}

type judging struct {
	flaw
	rivals bool // an old copy of the sender may run
	dies   bool // the source is stranded, and not revived
	loses  bool // one of its members may lose its disk in the outage
	// hindsight also forbids a later promise of a rival of what has been read.
	hindsight bool
	// reads demands that the reader can come to have all mail that has a receipt.
	reads bool
}

const (
	forgetsQuietly   flaw = "passing over an expired receipt without doubting the outbox"
	dropsQuietly     flaw = "a root that takes a receipt back without doubting the outbox"
	dropsMessages    flaw = "a root takes a receipt back with the messages behind it"
	rootDropsDoubt   flaw = "a root need not keep a doubt"
	anyReceiptClears flaw = "any live receipt ends a doubt"
	acceptsInDoubt   flaw = "accepting mail in doubt"
	silentInDoubt    flaw = "certifying nothing in doubt"
	rootsAForgery    flaw = "a root keeps a receipt that nobody honest witnesses"
	judgesByHeads    flaw = "an inbox signs for a provisional position below an acknowledgement"
	longerRivalWins  flaw = "provisional mail replaces a rival in a root"
	readsProvisional flaw = "a reader takes a provisional certificate"
	staysOnItsChain  flaw = "a reader takes no rival of what it has read"
	lastKeyLeaks     flaw = "a neighbour certifies stranded mail on the word of an expired key"
)

const (
	rivalPromised = "rival messages are both promised"
	receiptLost   = "mail with a receipt is on too few disks"
	rivalRead     = "a rival of promised mail is read"
)

var honestPairs = [][2]int{{0, 1}, {0, 2}, {1, 2}}

func (j judging) Broken(s passage) string {
	promised := s.Accepted | s.Receipted
	lost := func(p place) bool { return s.holders(p) < 2 }
	switch {
	case promised.any(func(p place) bool { return promised.any(p.rivals) }):
		return rivalPromised
	case s.Receipted.any(lost):
		return receiptLost
	case s.Misread, j.hindsight && promised.any(s.Read.rivals):
		return rivalRead
	}
	return ""
}

func (s passage) holders(p place) (count int) {
	for _, head := range s.Inbox {
		if head.passes(p) {
			count++
		}
	}
	return count
}

// Finished demands a receipt for all that was accepted. If the sender has signed no rival and its section lives, it
// demands one for all that was signed.
func (j judging) Finished(s passage) bool {
	owed := s.Accepted
	if !s.equivocated() && s.Era != stranded {
		owed |= s.Signed
	}
	unread := j.reads && s.Receipted.any(func(p place) bool { return !s.Read.passes(p) })
	return !unread && !owed.any(func(p place) bool { return !s.delivered(p) })
}

func (s passage) equivocated() bool { return s.Signed.has(rivalOne) || s.Signed.has(rivalTwo) }

func (s passage) delivered(p place) bool {
	return s.Receipted.any(func(q place) bool { return q.passes(p) })
}

func (judging) Owes(passage) promise { return someRun }

func (j judging) Moves(s passage, unsorted mover[passage]) {
	move := func(name string, fair bool, next passage) { unsorted(name, fair, next.sorted()) }
	for p := one; p < places; p++ {
		allowed := p <= two || j.rivals && !s.equivocated()
		if next := s; allowed && s.Signed.with(start).has(before[p]) {
			next.Signed = s.Signed.with(p)
			move("sign "+p.String(), false, next)
		}
		if s.Era == stranded {
			j.certifyStranded(s, p, move)
		} else {
			j.atSource(s, p, move)
		}
		j.atDestination(s, p, move)
	}
	if next := s; s.holders(s.Read) == len(s.Inbox) {
		next.Acknowledged = s.Read
		move("acknowledge", false, next)
	}
	switch {
	case s.Era == early && j.dies:
		next := s
		next.Era, next.Certified, next.Source = stranded, 0, [3]sourceBox{}
		move("strand the source", false, next)
	case s.Era == early:
		j.revive(s, move)
	case s.Era == revived:
		j.rootDestination(s, handedOver, func(next passage) { move("hand the inbox over", false, next) })
	}
}

func (j judging) atSource(s passage, p place, move mover[passage]) {
	for i, box := range s.Source {
		if next := s; (s.Final | s.Partial).has(p) && numberOf[p] >= numberOf[box.Released] {
			if !box.Head.passes(p) {
				box.Head = p
			}
			box.Released, box.Doubted = p, box.Doubted && !s.Final.has(p) && j.flaw != anyReceiptClears
			next.Source[i] = box
			move(fmt.Sprint("release ", p, " at ", i), true, next)
		}
	}
	// The sender drops a message once it has the receipt. The liar keeps every body.
	sent := !s.delivered(p)
	for _, pair := range honestPairs {
		next, holds, doubted := s, s.Signed.has(p), false
		for _, i := range pair {
			box := &next.Source[i]
			if box.Head == before[p] {
				box.Head = p
			}
			holds = holds && box.Head.passes(p) && numberOf[p] > numberOf[box.Released]
			doubted = doubted || box.Doubted
		}
		if !holds || doubted && j.flaw == silentInDoubt {
			continue
		}
		if doubted && j.flaw != acceptsInDoubt {
			next.Provisional = s.Provisional.with(p)
			move(fmt.Sprint("provisionally ", p, pair), sent, next)
			continue
		}
		next.Certified = s.Certified.with(p)
		move(fmt.Sprint("certify ", p, pair), sent, next)
		next.Accepted = s.Accepted.with(p)
		move(fmt.Sprint("accept ", p, pair), false, next)
	}
}

// certifyStranded is a neighbour's round. The attacker has the expired key, and so a certificate for whatever is signed.
func (j judging) certifyStranded(s passage, p place, move mover[passage]) {
	if next := s; s.Signed.has(p) && j.flaw == lastKeyLeaks {
		next.Provisional = s.Provisional.with(p)
		move("the neighbour certifies "+p.String(), s.Accepted.has(p), next)
	}
}

func (j judging) atDestination(s passage, p place, move mover[passage]) {
	for i, head := range s.Inbox {
		if next := s; (s.Certified | s.Provisional).has(p) && p.passes(head) {
			next.Inbox[i] = p
			move(fmt.Sprint("record ", p, " at ", i), true, next)
		}
	}
	signers := s.holders(p)
	if numberOf[p] < numberOf[s.Acknowledged] {
		signers = 0 // nobody knows its hash any more
		if s.Certified.has(p) || s.Provisional.has(p) && j.flaw == judgesByHeads {
			signers = len(s.Inbox)
		}
	}
	if next := s; signers >= 2 {
		if next.Receipted = s.Receipted.with(p); numberOf[p] < numberOf[s.Rooted] {
			next.Partial = s.Partial.with(p)
		} else {
			next.Final = s.Final.with(p)
		}
		move("receipt for "+p.String(), true, next)
	}
	// The liar serves whatever a reader would take: a certificate, or the word of two, of which it is one.
	served := s.Certified.has(p) || s.Provisional.has(p) && j.flaw == readsProvisional || signers >= 1
	follows := p.passes(s.Read) || p.rivals(s.Read) && j.flaw != staysOnItsChain
	if next := s; served && follows {
		next.Read, next.Misread = p, (s.Accepted | s.Receipted).any(p.rivals)
		move("read "+p.String(), j.reads && signers >= 2, next)
	}
}

// revive ends an outage in which all evidence has expired. A member may have lost its disk, and catches up.
func (j judging) revive(s passage, move mover[passage]) {
	s.Certified, s.Provisional, s.Final, s.Partial = 0, 0, 0, 0
	j.rootDestination(s, revived, func(next passage) {
		for lost := -1; lost < 0 || j.loses && lost < len(s.Source); lost++ {
			reports := s.Source
			if lost >= 0 {
				reports[0], reports[lost] = reports[lost], reports[0]
				reports[0] = j.catchUp(reports[1:])
			}
			j.rootSource(next, reports, func(root sourceBox) {
				next.Source = [3]sourceBox{root, root, root}
				move(fmt.Sprint("revive, disk lost: ", lost >= 0), false, next)
			})
		}
	})
}

// catchUp takes the messages that follow an empty box. It cannot believe an expired receipt.
func (j judging) catchUp(others []sourceBox) (box sourceBox) {
	for _, other := range others {
		if other.Released == start && other.Head.passes(box.Head) {
			box.Head = other.Head
		}
	}
	for _, other := range others {
		if box.Head.passes(other.Released) && other.Head.passes(box.Head) {
			box.Head = other.Head
		}
		box.Doubted = box.Doubted || !box.Head.passes(other.Released) && j.flaw != forgetsQuietly
	}
	return box
}

// rootSource gives every state that a hostile leader can have decided. Accepted mail has a certified mark, and the
// rules for that are those of doubt_test.go, so no state here drops any.
func (j judging) rootSource(s passage, reports [3]sourceBox, take func(sourceBox)) {
	for head := range places {
		for released := range places {
			keepsAccepted := !s.Accepted.any(func(p place) bool {
				owed := !s.delivered(p)
				return owed && (!head.passes(p) || released.passes(p))
			})
			if !head.passes(released) || head != start && !s.Signed.has(head) || !keepsAccepted {
				continue
			}
			for _, doubted := range []bool{false, true} {
				if root := (sourceBox{released, head, doubted}); j.closes(root, reports) {
					take(root)
				}
			}
		}
	}
}

// closes reports whether a state satisfies two honest reports, and so a quorum.
func (j judging) closes(root sourceBox, reports [3]sourceBox) bool {
	witnessed, satisfied := root.Released == start, 0
	for _, old := range reports {
		witnessed = witnessed || old.Released.passes(root.Released)
		bare := old.Head == old.Released || j.flaw == dropsMessages
		takenBack := bare && numberOf[old.Released] > numberOf[root.Released] && (root.Doubted || j.flaw == dropsQuietly)
		keeps := root.Head.passes(old.Head) || old.Head.rivals(root.Released)
		if (keeps || takenBack) && (root.Doubted || !old.Doubted || j.flaw == rootDropsDoubt) {
			satisfied++
		}
	}
	return satisfied >= 2 && (witnessed || j.flaw == rootsAForgery && root.Doubted && root.Released == root.Head)
}

// rootDestination gives every head that an inbox can have in a root. The liar reports any that has live evidence.
func (j judging) rootDestination(s passage, now era, take func(passage)) {
	for head := range places {
		satisfied := 0
		for _, old := range s.Inbox {
			replaces := s.Certified.has(head) || s.Provisional.has(head) && j.flaw == longerRivalWins
			outvoted := old.rivals(head) && s.holders(head) >= 2
			if head.passes(old) || outvoted || replaces && old.rivals(head) && numberOf[head] >= numberOf[old] {
				satisfied++
			}
		}
		if next := s; satisfied >= 2 && (s.holders(head) > 0 || (s.Certified | s.Provisional).has(head)) {
			next.Era, next.Rooted, next.Inbox = now, head, [3]place{head, head, head}
			take(next)
		}
	}
}

func TestTheDestinationJudges(t *testing.T) {
	t.Parallel()
	check(t, "a revival", judging{rivals: true, hindsight: true}, "")
	check(t, "a revival with a lost disk", judging{rivals: true, loses: true}, "")
	check(t, "a stranded source waits for a rescue", judging{rivals: true, dies: true, hindsight: true}, stuck)
	for f, verdict := range map[flaw]string{
		forgetsQuietly: rivalPromised, dropsQuietly: rivalPromised, rootDropsDoubt: rivalPromised,
		anyReceiptClears: rivalPromised, acceptsInDoubt: rivalPromised, judgesByHeads: rivalPromised,
		longerRivalWins: receiptLost, readsProvisional: rivalRead,
	} {
		check(t, string(f), judging{flaw: f, rivals: true, loses: true}, verdict)
	}
	check(t, string(dropsMessages), judging{flaw: dropsMessages, rivals: true, hindsight: true}, rivalRead)
	for _, f := range []flaw{silentInDoubt, rootsAForgery} {
		check(t, string(f), judging{flaw: f}, stuck)
	}
	check(t, string(lastKeyLeaks), judging{flaw: lastKeyLeaks, rivals: true, dies: true}, rivalRead)
}

// A reader takes mail on the source's certificate, before any inbox need have it.
func TestAPromisedRivalOfMailThatWasReadIsReadToo(t *testing.T) {
	t.Parallel()
	check(t, "a revival with a lost disk", judging{rivals: true, loses: true, reads: true}, "")
	check(t, string(staysOnItsChain), judging{flaw: staysOnItsChain, rivals: true, loses: true, reads: true}, stuck)
}
