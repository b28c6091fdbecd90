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
	m.findMembers(in.Task, in.Address, func(found Members) {
		*in.Found = found
		m.finish(in.Task, nil)
	})
}

func (m *Machine) lookUp(t *Task, a address.Address, then func()) {
	m.persist(t, func(from *member, done func(error)) { m.trust.fetch(&t.scope, from, a, new(Cost), done) }, then)
}

func (m *Machine) findMembers(t *Task, a address.Address, then func(Members)) {
	var found Members
	// The key may have changed since the lookup, or the member that was asked first may have kept that back.
	askCensus := func(from *member, done func(error)) {
		m.catchUp(&t.scope, from, a, func(proved call.Proved, err error) {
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
	m.lookUp(t, a, func() { m.persist(t, askCensus, func() { then(found) }) })
}

// catchUp takes a page of a member's proof for an address.
func (m *Machine) catchUp(sc *scope, from *member, a address.Address, then func(call.Proved, error)) {
	request := call.Prove{Address: a, Known: m.trust.knownOf(a)}
	ask(m, sc, from, request, PageTime, func(proved call.Proved, err error) {
		if err == nil && len(proved.Proof.Bases) == 0 {
			_ = m.trust.verifier.Offer(m.now, &proved.Proof) // if it proves nothing, the key stays as it is
		}
		then(proved, err)
	})
}
