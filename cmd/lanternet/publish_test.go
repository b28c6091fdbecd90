package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

func TestEachAnchorThatIsUpIsHandedARevision(t *testing.T) {
	var handed atomic.Int32
	up := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == "Revise" {
			handed.Add(1)
		}
		w.Header().Set("Content-Type", "application/proto")
	}))
	up.Config.Protocols = new(http.Protocols)
	up.Config.Protocols.SetUnencryptedHTTP2(true)
	up.Start()
	defer up.Close()
	down := httptest.NewServer(nil)
	down.Close()
	anchors := make([]chain.Anchor, 3)
	anchors[0].API, anchors[1].API, anchors[2].API = down.URL, up.URL, up.URL
	revised := chaintest.New(chaintest.Config{})
	revised.Revise()
	err := tellAnchors(t.Context(), anchors, revised.Network)
	if handed.Load() != 2 || err == nil || strings.Count(err.Error(), "the anchor at") != 1 {
		t.Errorf("%d anchors have it, and the warning is %v", handed.Load(), err)
	}
}

// reviser is a node that takes each revision that it can, and refuses the call if one was a rival.
type reviser struct {
	reporter
	answer call.Event
}

func (r *reviser) Next() (call.Event, bool, error) { return r.answer, true, nil }

func (r *reviser) Call(_ context.Context, request call.Request) api.Call {
	r.answer = call.Done{}
	for _, revision := range request.(call.Revise).Revisions {
		if next, err := r.network.Revise(&revision); err == nil {
			r.network = next
		} else {
			r.answer = call.Refused{Reason: mail.ErrConflict}
		}
	}
	return r
}

func TestPublishFailsJustIfAnAnchorRefusesTheRevisionAsARival(t *testing.T) {
	t.Chdir(t.TempDir())
	door, anchor := new(reviser), new(reviser)
	serve := func(r *reviser) string {
		server := httptest.NewUnstartedServer(api.Handler(r))
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Config.Protocols.SetHTTP1(true)
		server.Start()
		t.Cleanup(server.Close)
		return server.URL
	}
	down := httptest.NewServer(nil)
	down.Close()
	doorURL, anchorURL := serve(door), serve(anchor)
	config := chaintest.Config{Founded: chain.Millis(time.Now()), Anchors: []string{anchorURL, down.URL, down.URL}}
	d, other := desk{t, chaintest.New(config)}, chaintest.New(config)
	other.Revise(func(terms *chain.Terms) { terms.Expires = terms.Expires.Add(-time.Hour) })
	door.network, anchor.network = d.Network, other.Network
	draft := func() {
		before := d.Network.File()
		file, err := json.Marshal(draftFile{Network: before, Revision: *d.Revise()})
		d.check(err)
		d.check(os.WriteFile("revision.json", file, 0o600))
	}
	draft()
	d.exits(exitInvalid, "publish", "revision.json", "--node", doorURL)
	draft() // which cures the rivalry
	d.exits(0, "publish", "revision.json", "--node", doorURL)
	d.exits(0, "publish", "revision.json", "--node", anchorURL)
}
