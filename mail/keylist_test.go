package mail_test

import (
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestTheLongestListOfKeysIsWithinItsBound(t *testing.T) {
	l := mail.KeyList{
		Number: 1<<32 - 1, Lock: mail.NewLock(chaintest.New(chaintest.Config{Seats: 4}).Network, quorum.NewSecret([32]byte{1}), [32]byte{}),
		Salts: make([]quorum.Hash, mail.MaxLocks), Earlier: make([]byte, (mail.MaxLocks-1)*32+mail.WrapBytes),
	}
	for range mail.MaxDevices {
		l.Devices = append(l.Devices, mail.KeyedDevice{Since: l.Number, Name: strings.Repeat("n", mail.MaxDeviceName)})
	}
	payload := wire.Encode(&l)
	if len(payload) > mail.MaxKeyList || mail.ParseKeyList(&mail.Message{Payload: payload}) == nil {
		t.Fatalf("it has %d bytes", len(payload))
	}
}

func TestNoMistypedGrantCoversAKey(t *testing.T) {
	n, device := chaintest.New(chaintest.Config{Seats: 4}).Network, quorum.NewSecret([32]byte{2}).Public()
	grant := mail.NewGrant(n, quorum.NewSecret([32]byte{1}), device, 1000)
	text := grant.String()
	if parsed, err := mail.ParseGrant(" " + strings.ToUpper(text) + "\n"); parsed != grant || !parsed.Covers(n, device) {
		t.Fatal(err)
	}
	for i := range len(text) {
		for _, typed := range []string{text[:i], text[:i] + "7" + text[i+1:]} {
			if parsed, err := mail.ParseGrant(typed); err == nil && parsed != grant && parsed.Covers(n, device) {
				t.Errorf("%s is taken", typed)
			}
		}
	}
}
