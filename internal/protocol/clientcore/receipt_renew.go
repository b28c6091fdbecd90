package clientcore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var errMovedOn = fmt.Errorf("%w, and its section can give no new one", ErrTooLate)

// Renew replaces the receipts of a batch with new ones for the same messages, which the identity has sent.
type Renew struct {
	Task     *Task
	Identity *Identity
	Batch    *Batch
}

func (in Renew) apply(m *Machine) {
	attested := func(d *dossier.Dossier) quorum.Hash { return d.Receipt.Attestation.Position.Hash }
	groups, f := groupBy(in.Batch.Dossiers, attested), receiptFinder{m, in.Identity}
	in.Batch.eachGroup(m, in.Task, groups, f.renew, func(group) { m.finish(in.Task, nil) })
}

// FindReceipt asks each member once for the receipt of a message of the identity's, or of a later one in its stream.
// It takes the first that is verified, under a key that has not expired.
type FindReceipt struct {
	Task     *Task
	Identity *Identity
	Stream   mail.Stream
	Number   uint64
	Found    *dossier.Dossier
}

func (in FindReceipt) apply(m *Machine) {
	f, request := receiptFinder{m, in.Identity}, call.Receipt{Stream: in.Stream, Number: in.Number}
	m.finder.findMembers(in.Task, in.Identity.address(), func(found Members) {
		left := len(found.Census.Members)
		for _, node := range found.Census.Members {
			d := new(dossier.Dossier)
			f.fetch(trial{in.Task, newMember(node.Contact), func(err error) {
				if left--; err == nil {
					*in.Found = *d
					m.finish(in.Task, nil)
				} else if left == 0 {
					m.finish(in.Task, fmt.Errorf("too few members of the section agree: %w", err))
				}
			}}, request, d, new([]quorum.Hash))
		}
	})
}

// receiptFinder fetches receipts of messages that the machine does not hold.
type receiptFinder struct {
	m        *Machine
	identity *Identity
}

// fetch has a member prove its receipt as a file would, since the key may have retired.
// It also gives the hashes that the member has recounted, unchecked.
func (f receiptFinder) fetch(a trial, request call.Receipt, d *dossier.Dossier, recounted *[]quorum.Hash) {
	m := f.m
	request.Pass = m.pass(f.identity, a.with.Key)
	ask(m, &a.scope, a.with, request, questionTimeout, func(answer call.Delivered, err error) {
		at := answer.Attestation
		fits := at.Box == mail.Inbox && at.Stream == request.Stream && at.Position.Number >= request.Number
		if err == nil && !fits {
			err = fmt.Errorf("%w: the attestation is for something else", chain.ErrInvalid)
		}
		if err != nil {
			a.done(err)
			return
		}
		d.Network, d.Receipt = m.network.ID, &mail.Receipt{Message: at.Position, Attestation: at}
		*recounted = answer.Recounted
		f.fetchKey(a, d)
	})
}

func (f receiptFinder) fetchKey(a trial, d *dossier.Dossier) {
	m, request := f.m, call.History{Key: d.Receipt.Attestation.Key}
	ask(m, &a.scope, a.with, request, questionTimeout, func(history call.Steps, err error) {
		if err != nil {
			a.done(err)
			return
		}
		d.Key = &history.Key
		n := m.trust.verifier.Network()
		m.prover.gather(a, d, func() error {
			finding, err := d.Verify(n)
			if err == nil && !d.Made.Before(finding.Expiry) {
				err = errors.New("its receipt has expired")
			}
			return err
		})
	})
}

// renew is for receipts that have one attestation. It gives up once most members have said that they cannot.
func (f receiptFinder) renew(t *Task, g group, done func(error)) {
	m, old := f.m, g[0].Receipt.Attestation
	request := call.Receipt{Stream: old.Stream, Number: old.Position.Number, Renew: true}
	var verdict error
	unable := map[quorum.PublicKey]bool{}
	m.steps.persist(t, func(with *member, tried func(error)) {
		var proved dossier.Dossier
		var since []quorum.Hash
		m.steps.try(t, with, StampTime, func(a trial) { f.fetch(a, request, &proved, &since) }, func(err error) {
			if err == nil {
				err = f.bridge(g, &proved, since)
			}
			if errors.Is(err, mail.ErrGap) || errors.Is(err, errMovedOn) {
				err, unable[with.Key] = errMovedOn, true
			}
			if verdict = err; len(unable) > len(m.trust.verifier.Head(f.identity.address()).Roster)/2 {
				err = nil
			}
			tried(err)
		})
	}, func() { done(verdict) })
}

// bridge gives a group a later attestation, to which some hashes lead. It changes no dossier, unless it can change all.
func (f receiptFinder) bridge(g group, proved *dossier.Dossier, since []quorum.Hash) error {
	old := g[0].Receipt.Attestation
	bridge := mail.Receipt{Message: old.Position, Later: since, Attestation: proved.Receipt.Attestation}
	tooFar := func(d *dossier.Dossier) bool { return len(d.Receipt.Later)+len(since) > mail.Window }
	if slices.ContainsFunc(g, tooFar) || bridge.Connects(f.m.network) != nil {
		return errMovedOn
	}
	for _, d := range g {
		renewed, later := *proved, slices.Concat(d.Receipt.Later, since)
		renewed.Receipt = &mail.Receipt{Message: d.Receipt.Message, Later: later, Attestation: bridge.Attestation}
		*d = renewed
	}
	return nil
}
