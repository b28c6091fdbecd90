package register_test

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/quorum"
)

func secret(name ...any) *quorum.Secret {
	return quorum.NewSecret(sha256.Sum256(fmt.Append(nil, name...)))
}

// anchors are four keepers, and the frames between them. What they send to anyone else is kept in answers.
type anchors struct {
	t       testing.TB
	net     *chain.Network
	now     time.Time
	all     []*anchor
	queue   []frame
	answers []answer
	// passes says whether a frame arrives. If it is nil, all do.
	passes func(from, to *anchor) bool
	random *rand.Rand // if set, frames arrive in any order
}

type anchor struct {
	*env.Env
	atlas  *atlas.Atlas
	keeper *register.Keeper
	seat   int
	busy   time.Duration
}

type frame struct {
	from quorum.PublicKey
	to   *anchor
	data []byte
}

type answer struct {
	by      *anchor
	message peer.Message
}

func newAnchors(t testing.TB) *anchors {
	a := &anchors{t: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	terms := chain.Terms{
		Number: 1, Expires: a.now.Add(chain.RevisionLifetime), Threshold: 3, Register: true,
		Offline: quorum.Roster{secret("offline").Public()}, OfflineThreshold: 1,
	}
	for seat := range 4 {
		contact := chain.Contact{Key: secret("node", seat).Public()}
		terms.Anchors = append(terms.Anchors, chain.Anchor{Signer: secret("signer", seat).Public(), Contact: contact})
	}
	founders := []chain.Node{{Contact: terms.Anchors[0].Contact}}
	charter := chain.Charter{Params: chain.DefaultParams(), Founded: a.now.Add(-24 * time.Hour), Founders: founders, First: terms}
	var err error
	if a.net, err = chain.NewNetwork(charter, quorum.Ed25519()); err != nil {
		t.Fatal(err)
	}
	for seat := range 4 {
		a.add(seat)
	}
	return a
}

// add starts an anchor with an empty disk. A second one in a seat is a twin, with which the anchor equivocates.
func (a *anchors) add(seat int) {
	a.all = append(a.all, &anchor{seat: seat})
	a.restart(a.all[len(a.all)-1], kv.NewMemory())
}

func (a *anchors) restart(n *anchor, store kv.Store) {
	n.Env = &env.Env{
		Net: a.net, Secret: secret("node", n.seat), Anchor: secret("signer", n.seat), Store: store, Now: a.now,
		Self: a.net.First.Anchors[n.seat].Contact, Log: slog.New(slog.DiscardHandler),
	}
	var err error
	if n.atlas, err = atlas.Open(n.Env); err != nil {
		a.t.Fatal(err)
	}
	n.atlas.Move(address.Address{}, chain.Neighbourhood)
	n.keeper = register.New(n.Env, n.atlas)
	n.keeper.Changed()
}

// tell queues a message from a stranger for some anchors, or for all.
func (a *anchors) tell(from quorum.PublicKey, m peer.Message, to ...*anchor) {
	if to == nil {
		to = a.all
	}
	for _, n := range to {
		a.queue = append(a.queue, frame{from, n, peer.Encode(m)})
	}
}

// run lets some time pass. A frame takes one step.
func (a *anchors) run(d, step time.Duration) {
	for end := a.now.Add(d); a.now.Before(end); {
		a.now = a.now.Add(step)
		due := a.queue
		a.queue = nil
		if a.random != nil {
			a.random.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
			late := a.random.IntN(len(due)/2 + 1)
			a.queue, due = slices.Clone(due[:late]), due[late:]
		}
		for _, n := range a.all {
			a.turn(n, due)
		}
	}
}

func (a *anchors) turn(n *anchor, due []frame) {
	began := time.Now()
	n.Now = a.now
	for _, f := range due {
		if f.to == n {
			n.receive(f.from, a.decode(f.data))
		}
	}
	n.RunTimers(func() {})
	frames := n.Frames(a.now)
	n.busy += time.Since(began)
	for _, sent := range frames {
		if _, fellow := a.net.First.AnchorAt(sent.To.Key); !fellow {
			for _, m := range a.decode(sent.Data) {
				a.answers = append(a.answers, answer{n, m})
			}
		}
		for _, to := range a.all {
			if to.Self.Key == sent.To.Key && (a.passes == nil || a.passes(n, to)) {
				a.queue = append(a.queue, frame{n.Self.Key, to, sent.Data})
			}
		}
	}
}

func (a *anchors) decode(data []byte) []peer.Message {
	messages, err := peer.Decode(data)
	if err != nil {
		a.t.Fatal(err)
	}
	return messages
}

func (n *anchor) receive(from quorum.PublicKey, messages []peer.Message) {
	for _, message := range messages {
		switch m := message.(type) {
		case *peer.Register:
			n.keeper.Register(from, m)
		case *peer.RegisterBallot:
			n.keeper.Ballot(from, m)
		case *peer.AskRegister:
			n.keeper.AskRegister(from, m)
		case *peer.RegisterPage:
			n.keeper.RegisterPage(from, m)
		case *peer.Entered:
			n.keeper.Entered(m)
		}
	}
}

// signers returns the seats of the anchors that have signed each successor of a key.
func (a *anchors) signers(key *section) map[quorum.Hash]quorum.Seats {
	seats := map[quorum.Hash]quorum.Seats{}
	for _, answer := range a.answers {
		if m, ok := answer.message.(*peer.Registered); ok && m.Statement.Parent == key.Ref.ID {
			digest := m.Statement.Digest(a.net)
			seats[digest] = seats[digest].With(answer.by.seat)
		}
	}
	return seats
}

// section is a key with all its members' secrets.
type section struct {
	chain.Trusted
	anchors *anchors
	secrets []*quorum.Secret
	census  *chain.Census
}

// section makes a bound key that is born now. No anchor knows it.
func (a *anchors) section(prefix address.Prefix, seats int) *section {
	s := &section{anchors: a, census: new(chain.Census)}
	for seat := range seats {
		s.secrets = append(s.secrets, secret(prefix, " ", seat))
		s.census.Members = append(s.census.Members, chain.Node{Contact: chain.Contact{Key: s.secrets[seat].Public()}})
	}
	return s.under(&chain.Key{
		Prefix: prefix, Generation: 20, Birth: a.now, Roster: s.census.Roster(), Census: s.census.Hash(a.net), Register: 1,
	})
}

// under returns the section with another key of the same members.
func (s *section) under(key *chain.Key) *section {
	next := *s
	next.Trusted = chain.Trusted{Key: key, Ref: key.Ref(s.anchors.net)}
	return &next
}

// trust has all anchors accept some keys, as they do by following the sections.
func (a *anchors) trust(sections ...*section) {
	for _, n := range a.all {
		for _, s := range sections {
			n.atlas.Inherit([]*chain.Key{s.Key})
		}
	}
}

func (s *section) certify(digest quorum.Hash, signers int) (certificate quorum.Certificate) {
	for seat, member := range s.secrets[:signers] {
		certificate.Signers = certificate.Signers.With(seat)
		certificate.Signatures = append(certificate.Signatures, s.anchors.net.Sign(member, digest))
	}
	return certificate
}

// claim has a quorum decide a statement.
func (s *section) claim(statement chain.Statement) *entry.Claim {
	n := s.anchors.net
	statement.Parent, statement.Birth = s.Ref.ID, s.anchors.now
	intents := s.certify(entry.IntentDigest(n, statement.Digest(n)), s.Roster.Quorum())
	return &entry.Claim{Succession: entry.Succession{Parent: *s.Key, Statement: statement}, Intents: &intents}
}

// renewal is a claim that differs by its root.
func (s *section) renewal(root byte) *entry.Claim {
	return s.claim(chain.Statement{Kind: chain.Renew, Roots: [2]quorum.Hash{{root}}})
}

func (s *section) file(claim *entry.Claim, to ...*anchor) {
	s.anchors.tell(s.Roster[0], &peer.Register{Key: s.Ref, Home: s.Prefix.First(), Claim: claim}, to...)
}

// plead has the members in some seats ask for a refounding.
func (s *section) plead(seats quorum.Seats, to ...*anchor) {
	a := s.anchors
	for seat := range seats.All() {
		word := entry.NewWord(a.net, s.secrets[seat], entry.Stalled, s.Ref.ID, a.now)
		a.tell(s.Roster[seat], &peer.Register{Key: s.Ref, Stalled: &word, Census: s.census}, to...)
	}
}

// entered returns the entry that the first three anchors' signatures make.
func (a *anchors) entered(claim *entry.Claim) *peer.Entered {
	m := &peer.Entered{Entry: entry.Entry{Succession: claim.Succession, Certificate: quorum.Certificate{Signers: 0b111}}}
	for seat := range 3 {
		signature := a.net.Sign(secret("signer", seat), chain.EntryDigest(a.net, claim.Statement.Digest(a.net)))
		m.Certificate.Signatures = append(m.Certificate.Signatures, signature)
	}
	return m
}

// expire lets the time pass in which every key does.
func (a *anchors) expire() { a.run(7*time.Hour, time.Hour) }

// settle leaves time for a hearing, even if some anchor is silent.
func (a *anchors) settle() { a.run(20*time.Second, 50*time.Millisecond) }
