package atlas

import (
	"fmt"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Admits gives the verdict on an attestation as evidence for the state with which the node's section
// will close its present key. It is the same at every member that has been shown the table's proof, at any time.
func (a *Atlas) Admits(attestation *mail.Attestation) error {
	key, err := a.Table.Admit(attestation.Key)
	if err != nil {
		return err
	}
	return a.doubtful(key, attestation)
}

// evident is certified for the far end's evidence. The destination may make that in the source's place.
// An inbox that a release has stored may also hold a neighbour's.
func (a *Atlas) evident(key chain.Trusted, attestation *mail.Attestation) error {
	switch {
	case attestation.ByDestination():
		return attestation.CheckNeighbour(a.env.Net, key)
	case attestation.Stream.IsSequel(), attestation.Advises():
		return fmt.Errorf("%w: no box takes such a claim", chain.ErrInvalid)
	case attestation.ByNeighbour():
		return attestation.CheckNeighbour(a.env.Net, key)
	}
	return a.certified(key, attestation)
}

// Storable gives the verdict on an attestation that comes with mail. Its key must count now, and
// the table must admit it too, or what the node stored could keep the others from copying its report.
func (a *Atlas) Storable(attestation *mail.Attestation) error {
	key, err := a.Key(a.env.Now, attestation.Key)
	if err == nil {
		err = a.Table.Admits(key)
	}
	if err != nil {
		return err
	}
	if attestation.ByNeighbour() && !attestation.ByDestination() {
		return fmt.Errorf("%w: no neighbour certifies mail in its source's place", chain.ErrInvalid)
	}
	return a.evident(key, attestation)
}

// TrustsTable reports whether the node takes keys on its section's word. The members of an expired
// key may sign anything, and an anchor puts its name only to what it has checked itself.
func (a *Atlas) TrustsTable() bool {
	return a.Live(a.own.Key) && !a.Anchor()
}

// TakeListed takes a peer's proof of some keys, and returns those that it lists without giving them.
func (a *Atlas) TakeListed(proof *table.Proof) (lacking []quorum.Hash) {
	before := a.Table.Gains()
	lacking, err := a.Table.Take(proof, a.TrustsTable())
	if err != nil {
		a.env.Reject("proof from the table", err)
	}
	if a.Table.Gains() > before {
		a.tableMoved()
	}
	return lacking
}

// Rebase starts the table again from the root of the section's key, which the node has adopted.
func (a *Atlas) Rebase() {
	if a.Table.Based() {
		return
	}
	if err := a.Table.Rebase(a.TrustsTable()); err != nil {
		a.env.Log.Error("the table of keys is not on the disk", "err", err)
	}
	a.tableMoved()
}

func (a *Atlas) tableMoved() {
	a.listed = true
	a.refresh()
}

// Listed reports, once, that the table may have brought keys.
func (a *Atlas) Listed() bool {
	listed := a.listed
	a.listed = false
	return listed
}
