package chain_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/quorum"
)

const week = 7 * 24 * time.Hour

func TestATimestamp(t *testing.T) {
	digest := quorum.Hash{1}
	// Each story starts a month after the stamp, and returns until when its timestamp counts, or zero for always.
	type story func(b *chaintest.Builder, t *chain.Timestamp, id quorum.Hash) time.Time
	overlap := func(t *chain.Terms) { t.Retires = t.Retires.Add(week) }
	for name, tell := range map[string]story{
		"outlasts renewals": func(b *chaintest.Builder, _ *chain.Timestamp, _ quorum.Hash) time.Time {
			b.Revise()
			b.Advance(50 * week)
			return b.Revise().Expires
		},
		"ends with its anchors": func(b *chaintest.Builder, _ *chain.Timestamp, _ quorum.Hash) time.Time {
			return b.Revise(b.NewAnchors, overlap).Retires
		},
		"ends with one of its signers": func(b *chaintest.Builder, _ *chain.Timestamp, _ quorum.Hash) time.Time {
			return b.Revise(func(t *chain.Terms) { t.Anchors = t.Anchors[1:] }).Retires
		},
		"outlasts its anchors if sealed": func(b *chaintest.Builder, t *chain.Timestamp, id quorum.Hash) time.Time {
			b.Revise(b.NewAnchors, chaintest.Sealing(id))
			b.Revise(b.NewAnchors)
			t.Seal = new(chain.Path)
			return time.Time{}
		},
		"gains nothing by a late seal": func(b *chaintest.Builder, t *chain.Timestamp, id quorum.Hash) time.Time {
			retired := b.Revise(b.NewAnchors).Retires
			b.Advance(week)
			b.Revise(chaintest.Sealing(id))
			t.Seal = new(chain.Path)
			return retired
		},
		"lasts as long as a timely restamp": func(b *chaintest.Builder, t *chain.Timestamp, id quorum.Hash) time.Time {
			next := b.Revise(b.NewAnchors, overlap)
			t.Restamp = new(b.Stamp(id).Stamp)
			return next.Expires
		},
		"gains nothing by a late restamp": func(b *chaintest.Builder, t *chain.Timestamp, id quorum.Hash) time.Time {
			retired := b.Revise(b.NewAnchors, overlap).Retires
			b.Advance(week)
			t.Restamp, t.Seal = new(b.Stamp(id).Stamp), new(chain.Path)
			b.Revise(chaintest.Sealing(t.Restamp.ID(b.Network, id)))
			return retired
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := chaintest.New(chaintest.Config{})
			made, timestamp := b.Now, &chain.Timestamp{Stamp: b.Stamp(digest).Stamp}
			b.Advance(4 * week)
			until := tell(b, timestamp, timestamp.Stamp.ID(b.Network, digest))
			got, err := timestamp.Check(b.Network, digest)
			if err != nil || !got.By.Equal(made) || got.Sealed() != until.IsZero() {
				t.Fatalf("got %+v, %v", got, err)
			}
			if !got.Sealed() && !got.Until.Equal(until) {
				t.Errorf("it counts until %v, want %v", got.Until, until)
			}
		})
	}
}

func TestAFalseStampIsRefused(t *testing.T) {
	b, digest := chaintest.New(chaintest.Config{}), quorum.Hash{1}
	stranger := chain.NewCosignature(b.Network, b.Secret(b.Genesis().Roster[0]), digest, b.Now)
	for name, spoil := range map[string]func(*chain.LoggedStamp){
		"of another digest":    func(s *chain.LoggedStamp) { *s = b.Stamp(quorum.Hash{2}) },
		"with an earlier time": func(s *chain.LoggedStamp) { s.Cosignatures[0].Time = b.Now.Add(-time.Hour) },
		"with too few":         func(s *chain.LoggedStamp) { s.Cosignatures = s.Cosignatures[1:] },
		"with one twice":       func(s *chain.LoggedStamp) { s.Cosignatures[0] = s.Cosignatures[1] },
		"with a stranger":      func(s *chain.LoggedStamp) { s.Cosignatures[0] = stranger },
	} {
		s := b.Stamp(digest)
		spoil(&s)
		if _, err := (&chain.Timestamp{Stamp: s.Stamp}).Check(b.Network, digest); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("a stamp %s gets %v", name, err)
		}
	}
	s := b.Stamp(digest)
	if err := s.Check(b.Network, digest, b.Now); err != nil {
		t.Fatal(err)
	}
	if s.Check(b.Network, digest, b.Now.Add(-time.Hour)) == nil {
		t.Error("a stamp from the future is taken")
	}
	s.Logged[0] = s.Logged[1]
	if s.Check(b.Network, digest, b.Now) == nil {
		t.Error("a stamp that one anchor has logged is taken")
	}
}

func TestOneHonestAnchorFixesTheDate(t *testing.T) {
	b, digest := chaintest.New(chaintest.Config{}), quorum.Hash{1}
	backdated := b.Stamp(digest).Cosignatures[0]
	b.Advance(week)
	timestamp := chain.Timestamp{Stamp: b.Stamp(digest).Stamp}
	timestamp.Stamp.Cosignatures[0] = backdated
	if got, err := timestamp.Check(b.Network, digest); err != nil || !got.By.Equal(b.Now) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestANetworkFileKeepsItsLogs(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	sealed := b.Revise(chaintest.Sealing(quorum.Hash{7})).Logs
	file := string(b.Network.File())
	read, err := chain.ParseNetwork([]byte(file))
	if err != nil || !slices.Equal(read.Latest().Logs, sealed) || !strings.Contains(file, `"version": 3`) {
		t.Fatalf("%v:\n%s", err, file)
	}
	if _, err := chain.ParseNetwork([]byte(strings.Replace(file, `"root": "07`, `"root": "08`, 1))); err == nil {
		t.Error("the offline keys have not signed the head")
	}
}
