package vectors

import (
	"encoding/json"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
)

func TestEvidenceOfARefoundingVerifiesUnderAnEarlierNetworkFile(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	first, key := b.Network, b.Genesis()
	b.Revise()
	b.Advance(first.Params.Lifetime)
	former := b.Branch()
	former.Renew(key)
	fork := &chain.Fork{Key: *key.Key, Links: [2]chain.Link{b.Refounding(key, 2), former.Last()}}
	evidence := &client.Dossier{Network: first.ID, Fork: fork, Revisions: b.Network.Revisions(), Made: b.Now}
	if _, err := evidence.Verify(first); err != nil {
		t.Error(err)
	}
	golden(t, "evidence.json", map[string]json.RawMessage{"network": first.File(), "file": evidence.File()})
}
