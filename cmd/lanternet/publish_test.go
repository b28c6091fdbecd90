package main

import (
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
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
