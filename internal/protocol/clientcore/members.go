package clientcore

import (
	"errors"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

var errNoCensus = errors.New("it gave no list of the section's present members")

// Members are the newest key of a section, and its verified members, each where it has moved to.
type Members struct {
	Key    chain.Trusted
	Census *chain.Census
}

// FindMembers learns those of the section that holds an address.
type FindMembers struct {
	Task    *Task
	Address address.Address
	Found   *Members
}

func (in FindMembers) apply(m *Machine) {
	m.finder.findMembers(in.Task, in.Address, func(found Members) {
		*in.Found = found
		m.finish(in.Task, nil)
	})
}

// finder learns the key and the members of any section.
type finder struct{ m *Machine }

func (f finder) lookUp(t *Task, a address.Address, then func()) {
	f.m.steps.persist(t, func(from *member, done func(error)) { f.m.trust.fetch(&t.scope, from, a, new(Cost), done) }, then)
}

func (f finder) findMembers(t *Task, a address.Address, then func(Members)) {
	m := f.m
	var found Members
	// The key may have changed since the lookup, or the member that was asked first may have kept that back.
	askCensus := func(from *member, done func(error)) {
		f.catchUp(&t.scope, from, a, func(proved call.Proved, err error) {
			key, census := m.trust.verifier.Head(a), proved.Census
			if err == nil && (census == nil || census.Hash(m.network) != key.Census) {
				err = errNoCensus
			}
			if err == nil {
				moves := chain.Moves{}.Merge(m.network, census.Members, proved.Moves)
				found = Members{key, &chain.Census{Members: moves.Apply(census.Members)}}
			}
			done(err)
		})
	}
	f.lookUp(t, a, func() { m.steps.persist(t, askCensus, func() { then(found) }) })
}

// catchUp takes a page of a member's proof for an address.
func (f finder) catchUp(sc *scope, from *member, a address.Address, then func(call.Proved, error)) {
	m := f.m
	request := call.Prove{Address: a, Known: m.trust.knownOf(a)}
	ask(m, sc, from, request, PageTime, func(proved call.Proved, err error) {
		if err == nil && len(proved.Proof.Bases) == 0 {
			_ = m.trust.verifier.Offer(m.now, &proved.Proof) // if it proves nothing, the key stays as it is
		}
		then(proved, err)
	})
}
