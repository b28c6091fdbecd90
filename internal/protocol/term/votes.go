package term

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// votesKey holds the node's record of the agreement, after the ID of the key that the record belongs to.
var votesKey = kv.Key(kv.Self, []byte("votes"))

// Stir notes that the agreement may have something to do before the turn ends.
func (t *Term) Stir() { t.stirred = true }

// TakeStir reports whether Stir has been called since the last TakeStir.
func (t *Term) TakeStir() bool {
	stirred := t.stirred
	t.stirred = false
	return stirred
}

// Round returns the agreement's present round.
func (t *Term) Round() uint32 {
	round, _ := t.Agreement.Round()
	return round
}

// Leader returns the leader of the agreement's present round.
func (t *Term) Leader() chain.Contact {
	_, seat := t.Agreement.Round()
	return t.Members[seat].Contact
}

// SaveVotes writes the agreement's record to the disk.
func (t *Term) SaveVotes(record []byte) {
	t.env.Store.Put(votesKey, slices.Concat(t.Ref.ID[:], record))
}

// LoadVotes restores a member's agreement from the disk. Valid judges proposals, and may be nil for one who only reads.
func (t *Term) LoadVotes(valid func(now time.Time, value []byte) bool) *agreement.Agreement {
	stored, _ := t.env.Store.Get(votesKey)
	record, ours := bytes.CutPrefix(stored, t.Ref.ID[:])
	if !ours {
		record = nil
	}
	config := t.AgreementConfig()
	config.Valid = valid
	saved, err := agreement.New(*config, record)
	if err != nil {
		panic(err) // the record is the node's own, and the store has checksummed it
	}
	return saved
}

// Votes returns a member's agreement for reading: as it stands, or before the activation as the disk has it.
func (t *Term) Votes() *agreement.Agreement {
	if t.Agreement != nil {
		return t.Agreement
	}
	return t.LoadVotes(nil)
}

// AgreementConfig describes the agreement on the key's successor.
func (t *Term) AgreementConfig() *agreement.Config {
	return &agreement.Config{
		Domain: t.env.Net.Domain, Key: t.Ref.ID, Generation: t.Generation, Roster: t.Roster, Secret: t.env.Secret,
	}
}
