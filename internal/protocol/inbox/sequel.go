package inbox

import (
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// A source knows nothing of sequels (mail/sequel.go). It goes on certifying the original stream, and gets that stream's
// receipts. The destination translates, in three rounds for each parcel:
//
//  1. It certifies the sequel's position itself. With that certificate the sequel is recorded and copied like any inbox.
//  2. It attests the sequel, which gives the members the messages.
//  3. It attests the original position, which is the receipt.

// continueSequel records a parcel that follows the mail of an open sequel, and reports whether it does follow.
func (in *Inbox) continueSequel(a *arrival, m *peer.Certified, messages []mail.Message) bool {
	sequel := in.Ledger.Sequels.Furthest(a.Stream)
	switch reach := sequel.Reach().Number; {
	case !sequel.Stream.IsSequel():
		return false
	case m.Attestation.Position.Number <= reach:
		in.discard(a)
		in.attestSequel(a, m, sequel, sequel.Head.Number)
	case len(messages) > 0 && messages[0].After.Number <= reach:
		in.discard(a)
		whole := &peer.Certified{Attestation: m.Attestation, Messages: messages}
		in.extend(a, whole, sequel.Stream, sequel.Attestation)
	default:
		return false
	}
	return true
}

// extend has a parcel's mail certified for a sequel, and records it there. Opening is as in round.Request.
// Only the latest parcel waits for a round that is under way. Its source brings again whatever is left out.
func (in *Inbox) extend(a *arrival, m *peer.Certified, name mail.Stream, opening *mail.Attestation) {
	if _, busy := in.extending[a.Stream]; busy {
		in.extending[a.Stream] = func() { in.continueSequel(a, m, m.Messages) }
		return
	}
	in.extending[a.Stream] = func() {}
	position := name.OwnPosition(m.Attestation.Position)
	in.certify(name, position, &m.Attestation, opening, func(certificate *mail.Attestation) {
		defer in.extending[a.Stream]()
		delete(in.extending, a.Stream)
		if certificate == nil || in.Serves(name.Recipient) != nil {
			return
		}
		update := &stream.Update{Box: mail.Inbox, Stream: name, Messages: name.Renumber(m.Messages)}
		update.Attestation = certificate
		before := in.Ledger.Get(mail.Inbox, name).Head.Number
		if sequel, err := in.Ledger.Apply(update, position); err == nil {
			in.attestSequel(a, m, sequel, before)
		}
	})
}

// certify has the section make a certificate in the source's place, and goes on with that, or with nil.
func (in *Inbox) certify(
	name mail.Stream, position mail.Position, source, opening *mail.Attestation, then func(*mail.Attestation),
) {
	in.Rounds.Ask(&round.Request{
		Box: mail.Inbox, Stream: name, After: position.Number, Position: position, Everyone: true, Takeover: true,
		ByDestination: true, Evidence: source, Opening: opening,
		Done: func(certificate *mail.Attestation, err error) {
			if err != nil || in.Atlas.Admits(certificate) != nil {
				certificate = nil
			}
			then(certificate)
		},
	})
}

// attestSequel brings the members up to a sequel's head, and then gets a parcel its receipt.
func (in *Inbox) attestSequel(a *arrival, m *peer.Certified, sequel *stream.Entry, before uint64) {
	label := &peer.Certified{Attestation: m.Attestation}
	in.Rounds.Ask(&round.Request{
		Box: mail.Inbox, Stream: sequel.Stream, After: before, Position: sequel.Vouched(), Everyone: true,
		Evidence: in.liveEvidence(sequel),
		Done: func(_ *mail.Attestation, err error) {
			if err == nil {
				in.attest(a, label, sequel.Reach().Number, nil)
			}
		},
	})
}

// reclaimOwn is reclaim for what only the destination certifies: a sequel's mail, and mail that a sequel has passed.
// A sequel that the node has not witnessed needs the source's certificate first, so that is asked for.
func (in *Inbox) reclaimOwn(name mail.Stream, position mail.Position) {
	e := in.Ledger.Get(mail.Inbox, name)
	witnessed := position.Number <= e.Witnessed().Number
	switch {
	case !witnessed && in.Ledger.Sequels.Repeats(name, position):
		in.Repair.Orphans.Abandoned(name, position, 0)
		in.Repair.Quarantine.Disowned(name, position, e.Witnessed().Number)
	case witnessed || in.Ledger.Sequels.Passed(name, position):
		in.certify(name, position, nil, nil, in.takeOwn)
	default:
		original := reclaim{name.Original(), name.OriginalPosition(position)}
		in.openingFor(name, position)
		in.reclaim(original.stream, original.position)
		if r := in.reclaims[original]; r != nil {
			r.sequel = name
		}
	}
}

// openingFor returns what shows that a sequel may begin, or else asks its source for that.
func (in *Inbox) openingFor(name mail.Stream, position mail.Position) *mail.Attestation {
	if e := in.Ledger.Get(mail.Inbox, name); e.Open() {
		return e.Attestation
	}
	if in.Ledger.Sequels.Has(name, name.Base.Number) {
		return in.wordFor(name.Original(), name.OriginalPosition(position).Number) // the gap has been filled since
	}
	return in.wordFor(name.Original(), name.Base.Number)
}

// translate follows a source's new certificate, which has been checked, if that was asked for on behalf of a sequel.
func (in *Inbox) translate(a *mail.Attestation) {
	if r := in.reclaims[reclaim{a.Stream, a.Position}]; r != nil && r.sequel.IsSequel() {
		name, position := r.sequel, r.sequel.OwnPosition(a.Position)
		r.sequel = mail.Stream{}
		in.certify(name, position, a, in.openingFor(name, position), in.takeOwn)
	}
}

func (in *Inbox) takeOwn(certificate *mail.Attestation) {
	if certificate != nil {
		in.Refill.certified(certificate)
		in.Repair.Orphans.Reclaimed(certificate)
	}
}
