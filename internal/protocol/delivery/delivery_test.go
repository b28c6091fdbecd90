package delivery_test

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/mail"
)

func TestAnEndpointIsDialledOnlyIfItsNodeHasLatelySignedIt(t *testing.T) {
	for name, c := range map[string]struct {
		endpoint string
		age      time.Duration
		believed bool
	}{
		"recent":    {age: 59 * time.Minute, believed: true},
		"old":       {age: time.Hour},
		"far ahead": {age: -time.Hour},
		"altered":   {endpoint: "middleman:1"},
	} {
		source, destination := deliverytest.Sections(t, 5)
		from, signed := source[0].OwnContact()
		from.Endpoint = cmp.Or(c.endpoint, from.Endpoint)
		n := destination[0]
		n.Env.Now = n.Env.Now.Add(c.age)
		if got := n.VetContact(from, signed); (got.Endpoint != "") != c.believed || got.Key != from.Key {
			t.Errorf("%s: the contact became %v", name, got)
		}
	}
}

func TestANodeSignsItsEndpointAgainWhenItAgesOrChanges(t *testing.T) {
	s, _ := deliverytest.Sections(t, 5)
	source, other := s[0], s[1]
	source.OwnContact()
	source.Env.Now, other.Env.Now = source.Env.Now.Add(time.Hour), other.Env.Now.Add(time.Hour)
	for _, endpoint := range []string{source.Env.Self.Endpoint, "moved:1"} {
		source.Env.Self.Endpoint = endpoint
		if got := other.VetContact(source.OwnContact()).Endpoint; got != endpoint {
			t.Errorf("the node at %s is dialled at %q", endpoint, got)
		}
	}
}

func TestAMemberServesOnlyItsSectionsAddresses(t *testing.T) {
	zero, one := deliverytest.Sections(t, 5)
	own, other := zero[0].Serves(zero[1].Atlas.Home()), zero[0].Serves(one[0].Atlas.Home())
	if own != nil || !errors.Is(other, mail.ErrElsewhere) {
		t.Errorf("an address of its own section gives %v, and another %v", own, other)
	}
}

func TestStrangersCanStartOnlySoManyRounds(t *testing.T) {
	s, _ := deliverytest.Sections(t, 5)
	started := 0
	for ; s[0].MaySignAgain() && started <= delivery.MaxReclaims; started++ {
		s[0].SignAgain(new(peer.Recertify), new(round.Request))
	}
	if started != delivery.MaxReclaims {
		t.Errorf("%d rounds were started", started)
	}
}
