package clientcore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// following is a reader in a section of 25, at a member that serves it nothing.
type following struct {
	*rig
	primary      clientcore.Call
	subscription mail.Subscription
	others       []quorum.PublicKey
	audited      []quorum.PublicKey
}

func newFollowing(t *testing.T) *following {
	f, task := &following{rig: newRigOf(t, 25, clientcore.Identity{}, 1)}, new(clientcore.Task)
	f.proves = true
	f.step(clientcore.Read{Task: task, Identity: f.id}, clientcore.Next{Task: task})
	f.primary, f.calls = made[call.Read](f.rig)[0], nil
	f.subscription = mail.NewSubscription(new(f.primary.Request.(call.Read).Pass), mail.Device{})
	f.step(clientcore.Answer{Call: f.primary.ID, Event: call.CaughtUp{Serving: f.chain.Genesis().Ref}})
	isPrimary := func(key quorum.PublicKey) bool { return key == f.primary.To.Key }
	f.others = slices.DeleteFunc(slices.Clone(f.chain.Genesis().Roster), isPrimary)
	return f
}

// statement is by a member whose clock is four minutes ahead.
func (f *following) statement(member quorum.PublicKey, empty bool) mail.Statement {
	n := f.chain.Network
	s := mail.Statement{Member: member, Time: f.now.Add(4 * time.Minute), Serving: f.chain.Genesis().Ref, Empty: empty}
	root, paths := chain.NewTree(n, []quorum.Hash{f.subscription.Leaf(n, empty), {1}})
	s.Path, s.Signature = paths[0], n.Sign(f.chain.Secret(member), s.Digest(n, root))
	return s
}

func (f *following) show(s mail.Statement) {
	f.step(clientcore.Answer{Call: f.primary.ID, Event: call.Stated{Statement: s}})
}

func (f *following) allState(members []quorum.PublicKey) {
	for _, member := range members {
		f.show(f.statement(member, true))
	}
}

// second lets one pass, and answers the audits.
func (f *following) second() {
	f.wait(time.Second)
	audits := made[call.Read](f.rig)
	f.calls = nil
	for _, audit := range audits {
		f.audited = append(f.audited, audit.To.Key)
		f.step(clientcore.Answer{Call: audit.ID, Event: call.CaughtUp{Serving: f.chain.Genesis().Ref}})
	}
}

func TestStatements(t *testing.T) {
	t.Run("SpareAnIdleReaderEveryCall", func(t *testing.T) {
		f := newFollowing(t)
		f.allState(f.others[:17])
		for second := 1; second < 300; second++ {
			if f.second(); second%12 == 0 {
				f.show(f.statement(f.others[second/12%17], true))
			}
			if second == 200 {
				f.trace = nil // it has all but stopped pinging
			}
		}
		if len(f.audited) > 0 || len(f.trace) > 0 {
			t.Errorf("it audited %d times, and lately made the calls %v", len(f.audited), f.trace)
		}
	})
	// Mail comes just after the first statements. The member then passes on what it can.
	for name, lie := range map[string]func(f *following, first mail.Statement) mail.Statement{
		"AnOldOne":      func(_ *following, first mail.Statement) mail.Statement { return first },
		"OfMail":        func(f *following, first mail.Statement) mail.Statement { return f.statement(first.Member, false) },
		"TheMembersOwn": func(f *following, _ mail.Statement) mail.Statement { return f.statement(f.primary.To.Key, true) },
		"WithAnotherTime": func(f *following, first mail.Statement) mail.Statement {
			first.Time = f.now.Add(4 * time.Minute)
			return first
		},
		"TurnedEmpty": func(f *following, first mail.Statement) mail.Statement {
			s := f.statement(first.Member, false)
			s.Empty = true
			return s
		},
		"ForAnotherReading": func(f *following, first mail.Statement) mail.Statement {
			f.subscription.Nonce[0]++
			return f.statement(first.Member, true)
		},
		"AStrangers": func(f *following, _ mail.Statement) mail.Statement {
			s, stranger := f.statement(f.others[0], true), quorum.NewSecret([32]byte{9})
			root := s.Path.Root(f.chain.Network, f.subscription.Leaf(f.chain.Network, true))
			s.Member, s.Signature = stranger.Public(), f.chain.Network.Sign(stranger, s.Digest(f.chain.Network, root))
			return s
		},
	} {
		t.Run("PutOffNoAudit/"+name, func(t *testing.T) {
			f := newFollowing(t)
			first := f.statement(f.others[0], true)
			f.allState(f.others[:17])
			for range 16 {
				f.show(lie(f, first))
				f.second()
			}
			if len(f.audited) != 1 {
				t.Errorf("in 16 s it audited %d times", len(f.audited))
			}
		})
	}
	// Seven more members lie, and eight lack the mail. Some of them go on stating that there is none, and the rest are the
	// nearest for an audit.
	t.Run("LetEachMemberHideMailForOneAuditAtMost", func(t *testing.T) {
		for _, stating := range []int{0, 1, 7, 8, 15} {
			f := newFollowing(t)
			hiders := f.others[:15]
			f.allState(slices.Concat(hiders[:stating], f.others[max(7+stating, 15):]))
			for second := range 16 * 16 {
				if second%8 == 0 {
					f.allState(hiders[:stating])
				}
				f.second()
			}
			if !slices.ContainsFunc(f.audited, func(key quorum.PublicKey) bool { return !slices.Contains(hiders, key) }) {
				t.Errorf("with %d that state, it has audited only %d that hide the mail", stating, len(f.audited))
			}
		}
	})
}
