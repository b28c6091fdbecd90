package clientcore_test

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// reopen makes the machine anew from what it has saved.
func (r *rig) reopen() {
	latest := map[string]clientcore.Record{}
	for _, record := range r.records {
		latest[string(record.Key)] = record
	}
	config := clientcore.Config{Network: r.chain.Network, Home: r.id, Log: slog.New(slog.DiscardHandler)}
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		if latest[key].Value != nil {
			config.Saved = append(config.Saved, latest[key])
		}
	}
	var err error
	if r.machine, err = clientcore.New(config, r.now); err != nil {
		r.Fatal(err)
	}
	r.calls, r.results = nil, nil
}

// connect returns how a Connect has ended after some time. Prove gives a node's answer, or neither if it is silent.
func (r *rig) connect(limit time.Duration, prove func(chain.Contact) (call.Event, error)) error {
	r.step(clientcore.Connect{Task: new(clientcore.Task)})
	for end, answered := r.now.Add(limit), 0; r.now.Before(end); r.wait(50 * time.Millisecond) {
		for ; answered < len(made[call.Prove](r)); answered++ {
			c := made[call.Prove](r)[answered]
			if event, err := prove(c.To); event != nil || err != nil {
				r.step(clientcore.Answer{Call: c.ID, Event: event, Err: err})
			}
		}
		for _, result := range r.results {
			if finished, ok := result.(clientcore.Finished); ok {
				return finished.Err
			}
		}
	}
	return errors.New("it has not ended")
}

// A receipt brings keys without their census, and a command may exit before it has fetched that.
func TestAClientWhoseCensusIsOlderThanItsKeyNeedsNoAnchor(t *testing.T) {
	for changes := range 4 {
		r := newRig(t, clientcore.Identity{Durable: true}, 1)
		key := r.chain.Genesis()
		for range changes {
			key = r.chain.Change(key)
		}
		_ = r.connect(time.Second, func(chain.Contact) (call.Event, error) {
			return call.Proved{Key: key.Ref, Proof: chain.Proof{Links: r.chain.Links}}, nil
		})
		r.reopen()
		err := r.connect(time.Second, func(node chain.Contact) (call.Event, error) {
			if _, anchor := r.chain.Network.Latest().AnchorAt(node.Key); anchor || !key.Roster.Has(node.Key) {
				return nil, errors.New("connection refused")
			}
			return call.Proved{Key: key.Ref, Census: r.chain.Census(key)}, nil
		})
		if err != nil {
			t.Errorf("after %d changes: %v", changes, err)
		}
	}
}

func TestAClientWithStateFindsAMemberBehindSilentOnes(t *testing.T) {
	const size = 25
	for silent := range size {
		r := newRigOf(t, size, clientcore.Identity{}, 1)
		key := r.chain.Genesis()
		census := r.chain.Census(key)
		r.dead = map[chain.Contact]bool{}
		for _, member := range census.Members[:silent] {
			r.dead[member.Contact] = true
		}
		err := r.connect(time.Second, func(node chain.Contact) (event call.Event, _ error) {
			if key.Roster.Seat(node.Key) >= silent {
				event = call.Proved{Key: key.Ref, Census: census}
			}
			return event, nil
		})
		if err != nil {
			t.Errorf("behind %d: %v", silent, err)
		}
	}
}
