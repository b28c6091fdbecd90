package main

import (
	"testing"

	"github.com/lanternet/lanternet/client"
)

func TestTheOwnersMailIsDiscardedOnlyByName(t *testing.T) {
	named := map[string]client.Identity{"owner": {1}, "alice": {2}, "spammer": {3}}
	for want, m := range map[string]mailboxRun{
		"spammer": {discardExcept: []string{"alice"}}, "alice": {discard: []string{"alice"}}, "owner": {discard: []string{"owner"}},
	} {
		for name, from := range named {
			if got := m.discards(from, named["owner"], named); got != (name == want) {
				t.Errorf("--discard %v --discard-except %v drops the mail of %s: %v", m.discard, m.discardExcept, name, got)
			}
		}
	}
}
