package api

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/call"
)

// A node may join with any bytes for its API. While a section asks to merge, every proof of its key names the APIs of its sibling's members.
func TestOneMembersBadURLSpoilsNoProof(t *testing.T) {
	bothWays(t, func(t *testing.T, connect func(scripted) Remote) {
		for _, url := range []string{"http://192.0.2.2:7421", "http://\xff"} {
			remote := connect(scripted{events: []call.Event{call.Proved{Sibling: []string{"http://192.0.2.1:7421", url}}}})
			if _, err := remote.Prove(t.Context(), call.Prove{}); err != nil {
				t.Errorf("with a member at %q: %v", url, err)
			}
		}
	})
}
