package mail_test

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
)

// Every set of rules that a few edits can leave is tried, in both orders. If two keys ever had the same Device, one
// would inherit the other's acknowledgements.
func TestNoTwoReadersHaveTheSamePlace(t *testing.T) {
	a, b, c := mail.DeviceKey{1}, mail.DeviceKey{2}, mail.DeviceKey{3}
	all := []mail.DeviceRule{
		{Kind: mail.DeviceListed, Key: a, Number: 1, Of: 2},
		{Kind: mail.DeviceListed, Key: b, Number: 2, Of: 3},
		{Kind: mail.DeviceJoining, Key: c},
		{Kind: mail.DeviceJoining, Key: b},
		{Kind: mail.DeviceWelcomed, Key: c},
		{Kind: mail.NumberClosed, Number: 1},
		{Kind: mail.NumberClosed, Number: 3},
	}
	network, holders := new(chain.Network), map[mail.Device]mail.DeviceKey{}
	for set := range 1 << len(all) {
		var rules []mail.DeviceRule
		for i, rule := range all {
			if set>>i&1 == 1 {
				rules = append(rules, rule)
			}
		}
		list := mail.ListDevices(network, rules)
		slices.Reverse(rules)
		if other := mail.ListDevices(network, rules); other.Version != list.Version || !slices.Equal(other.Devices, list.Devices) {
			t.Fatalf("%v make %v, and backwards %v", rules, list, other)
		}
		for _, key := range []mail.DeviceKey{a, b, c} {
			place, listed := list.Place(key)
			if holder, held := holders[place]; listed && (held && holder != key || !place.Valid() || !list.Current(place)) {
				t.Fatalf("under %v, %v has the place %+v, which was that of %v", rules, key, place, holder)
			}
			holders[place] = key
		}
	}
}

// What numbered devices have acknowledged, before there were lists or before the others came, still counts.
func TestAListOfNumbersHasTheVersionZero(t *testing.T) {
	rules := []mail.DeviceRule{
		{Kind: mail.DeviceListed, Key: mail.DeviceKey{9}, Number: 2, Of: 3},
		{Kind: mail.DeviceListed, Key: mail.DeviceKey{1}, Number: 3, Of: 3},
	}
	for count := range rules {
		list := mail.ListDevices(new(chain.Network), rules[:count+1])
		if place, _ := list.Place(mail.DeviceKey{9}); place != (mail.Device{Number: 2, Of: 3}) {
			t.Errorf("with %d rules the second of three is %+v", count+1, place)
		}
	}
}
