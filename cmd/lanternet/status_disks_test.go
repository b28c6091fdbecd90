package main

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

func TestStatusTellsLostDisksFromMissingMembers(t *testing.T) {
	b := chaintest.New(chaintest.Config{Seats: 7})
	key := b.Genesis()
	census := *b.Census(key)
	for _, test := range []struct {
		awaited       []quorum.PublicKey
		verdict, hint string
	}{
		{key.Roster[:6], "a quorum, with this node, has old or empty disks", "lanternet rescue"},
		{key.Roster[1:], "catching up with the others", "bring them back"},
	} {
		server := httptest.NewUnstartedServer(api.Handler(&reporter{b.Network, call.Status{
			Node: census.Members[0], Stage: call.CatchingUp, Key: *key.Key, Ref: key.Ref, Census: census,
			Revision: *b.Network.Latest(), Awaited: test.awaited,
		}}))
		server.Config.Protocols = api.Protocols()
		server.Start()
		var out strings.Builder
		run([]string{"status", "--node", server.URL}, strings.NewReader(""), &out, &out)
		server.Close()
		if !strings.Contains(out.String(), test.verdict) || !strings.Contains(out.String(), test.hint) {
			t.Errorf("it does not say %q and %q:\n%s", test.verdict, test.hint, &out)
		}
	}
}
