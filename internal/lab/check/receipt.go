package check

import (
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"maps"
	"runtime"
	"sync"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var errNoChain = errors.New("no accepted chain leads to its key")

// checkReceipts rebuilds each stream's hash chain from the payloads that were
// sent, and verifies every receipt against it. It returns those that lack only a chain.
func (r *Record) checkReceipts(traced ledger, v *Violations) (chains Chains) {
	keys := r.byID(r.ClientKeys)
	maps.Copy(keys, traced)
	heads, positions := map[mail.Stream]mail.Position{}, make([]mail.Position, len(r.Sent))
	for i, s := range r.Sent {
		if !s.Unsent {
			positions[i] = r.next(s.Stream, heads[s.Stream], s.content())
			heads[s.Stream] = positions[i]
		}
	}
	problems, workers := make([]error, len(r.Sent)), runtime.GOMAXPROCS(0)
	var group sync.WaitGroup
	for first := range workers {
		group.Go(func() {
			for i := first; i < len(r.Sent); i += workers {
				if r.Sent[i].Receipt != nil {
					problems[i] = r.checkReceipt(keys, &r.Sent[i], positions[i])
				}
			}
		})
	}
	group.Wait()
	for i, problem := range problems {
		if problem != nil {
			v.Add(Forged, "the client took a receipt for %v, but %v", r.Sent[i], problem)
		} else if s := &r.Sent[i]; s.Receipt != nil && traced[s.Receipt.Attestation.Key.ID] == nil {
			chains.addUntraced(s)
		}
	}
	return chains
}

// content returns the hash by which a message's position covers its payload.
func (s *Sent) content() quorum.Hash {
	if s.Salt == 0 {
		return s.Payload
	}
	return sha512.Sum512_256(append(binary.BigEndian.AppendUint64(nil, s.Salt), s.Payload[:]...))
}

func (r *Record) next(stream mail.Stream, after mail.Position, payload quorum.Hash) mail.Position {
	return mail.Position{Number: after.Number + 1, Hash: r.start("message").stream(stream).position(after).raw(payload).sum()}
}

func (r *Record) checkReceipt(keys ledger, s *Sent, position mail.Position) error {
	a, attested := &s.Receipt.Attestation, position
	for _, payload := range s.Receipt.Later {
		attested = r.next(s.Stream, attested, payload)
	}
	k := keys[a.Key.ID]
	switch {
	case s.Receipt.Message != position || a.Stream != s.Stream || a.Position != attested:
		return errors.New("it is for another message")
	case a.Box != mail.Inbox:
		return errors.New("it is not an inbox's")
	case k == nil:
		return errNoChain
	case !starts(s.Stream.Recipient, k.prefix):
		return errors.New("its section does not hold the recipient")
	case !s.Delivered.Before(k.birth.Add(r.Params.Lifetime)) || k.birth.After(s.Delivered.Add(r.Params.Skew)):
		return errors.New("its key was not live")
	}
	root := r.start("claim").inboxClaim(&a.Claim).sum()
	for _, branch := range a.Path {
		if branch.Left {
			root = r.start("branch").raw(branch.Hash).raw(root).sum()
		} else {
			root = r.start("branch").raw(root).raw(branch.Hash).sum()
		}
	}
	return r.certified(k, r.start("hold").raw(a.Key.ID).raw(root).sum(), &a.Certificate, summed)
}
