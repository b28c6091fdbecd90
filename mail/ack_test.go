package mail_test

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestMailIsDroppedOnlyOnTheWordOfEveryDevice(t *testing.T) {
	n, bob := chaintest.New(chaintest.Config{}).Network, quorum.NewSecret([32]byte{1})
	stream := mail.Stream{Recipient: mail.AddressOf(bob.Public())}
	part := func(number, of uint8, upTo uint64) mail.Ack {
		return mail.Device{Number: number, Of: of}.Ack(n, bob, stream, mail.Position{Number: upTo})
	}
	good := mail.CombineAcks([]mail.Ack{part(1, 3, 9), part(2, 3, 4), part(3, 3, 6)})
	var decoded mail.Ack
	if err := wire.Decode(wire.Encode(&good), &decoded); err != nil || decoded.Check(n) != nil || decoded.Position.Number != 4 {
		t.Fatalf("the three together give %+v: %v", decoded, err)
	}
	with := func(a mail.Ack, others ...mail.Ack) mail.Ack {
		for _, other := range others {
			a.Others = append(slices.Clip(a.Others), mail.OtherAck{Position: other.Position, Signature: other.Signature})
		}
		return a
	}
	alone := part(1, 3, 9)
	alone.Device = mail.Device{}
	for name, bad := range map[string]mail.Ack{
		"one device":                       part(1, 3, 9),
		"one device, as the only one":      alone,
		"two of three":                     with(part(2, 3, 4), part(1, 3, 9)),
		"one of them twice":                with(part(2, 3, 4), part(1, 3, 9), part(1, 3, 9)),
		"further than the last has come":   with(part(1, 3, 9), part(2, 3, 4), part(3, 3, 9)),
		"one that counted the devices off": with(part(1, 2, 4), part(2, 3, 4)),
	} {
		if bad.Check(n) == nil {
			t.Errorf("it takes the word of %s", name)
		}
	}
}

func TestParseDevice(t *testing.T) {
	for text, valid := range map[string]bool{"1/1": true, "2/3": true, "8/8": true, "0/0": false, "0/2": false, "3/2": false, "1/9": false, "2": false, "": false} {
		if d, err := mail.ParseDevice(text); (err == nil) != valid || valid && d.String() != text {
			t.Errorf("%q gives %v, %v", text, d, err)
		}
	}
}
