package main

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// standing is where a member is: its key, its stage, and the renewal that it has agreed on.
type standing struct {
	key     chain.Trusted
	stage   call.Stage
	renewal *chain.Ref
}

// signingRound is a section of four whose members only report, and the anchors' operators who sign for it.
type signingRound struct {
	*chaintest.Builder
	t      *testing.T
	dir    string
	census chain.Census

	mu      sync.Mutex
	members [4]standing
	revived standing // where a checkpoint brings a member
}

type signedMember struct {
	round *signingRound
	seat  int
}

func (m signedMember) Network() *chain.Network { return m.round.Network }

func (m signedMember) Call(_ context.Context, request call.Request) api.Call {
	r := m.round
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, ok := request.(call.Revive); ok {
		r.members[m.seat] = r.revived
		return answered{call.Done{}}
	}
	s := r.members[m.seat]
	return answered{call.Status{
		Node: r.census.Members[m.seat], Stage: s.stage, Key: *s.key.Key, Ref: s.key.Ref, Renewal: s.renewal,
		Census: r.census, Revision: *r.Network.Latest(),
	}}
}

type answered struct{ event call.Event }

func (a answered) Next() (call.Event, bool, error) { return a.event, true, nil }
func (answered) Tell(call.Request)                 {}

func newSigningRound(t *testing.T) *signingRound {
	r := &signingRound{Builder: chaintest.New(chaintest.Config{}), t: t, dir: t.TempDir()}
	r.census = *r.Census(r.Genesis())
	r.census.Members = append([]chain.Node(nil), r.census.Members...)
	for seat := range r.members {
		server := httptest.NewUnstartedServer(api.Handler(signedMember{r, seat}))
		server.Config.Protocols = api.Protocols()
		r.census.Members[seat].API = "http://" + server.Listener.Addr().String()
		server.Start()
		t.Cleanup(server.Close)
	}
	err := os.WriteFile(filepath.Join(r.dir, "network.json"), r.Network.File(), 0o600)
	for i, anchor := range r.Network.Latest().Signers() {
		if err == nil {
			err = node.WriteKey(filepath.Join(r.dir, fmt.Sprint(i)), r.Secret(anchor))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// place puts the last member in one standing and the others in another.
func (r *signingRound) place(most, last, revived standing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.members, r.revived = [4]standing{most, most, most, last}, revived
}

// sign has the operators from one number up to another run the command, and returns how the last run ended.
func (r *signingRound) sign(from, to int) (code int, output string) {
	for i := from; i < to; i++ {
		var out strings.Builder
		code = run([]string{
			"checkpoint", "--yes", "--network", filepath.Join(r.dir, "network.json"), "--node", r.census.Members[0].API,
			"--key", filepath.Join(r.dir, fmt.Sprint(i)), "--file", filepath.Join(r.dir, "checkpoint.json"),
		}, strings.NewReader(""), &out, &out)
		output = out.String()
	}
	return code, output
}

func TestCheckpointSucceedsOnlyIfItsKeyIsLive(t *testing.T) {
	for _, stage := range []call.Stage{call.Member, call.CatchingUp, call.Expired} {
		for _, what := range []string{"renewal", "present key"} {
			r := newSigningRound(t)
			first := r.Genesis()
			taken := standing{key: r.Renew(first), stage: stage}
			if waiting := (standing{first, call.Expired, &taken.key.Ref}); what == "renewal" {
				r.place(waiting, waiting, taken)
			} else {
				r.place(taken, standing{key: first, stage: call.Expired}, taken)
			}
			want := 0
			if stage == call.Expired {
				want = exitUnhealthy
			}
			code, out := r.sign(0, r.Network.Latest().Threshold)
			if code != want || !strings.Contains(out, "taken by") || strings.Contains(out, "still stopped") != (want != 0) {
				t.Errorf("for a %s that leaves the members %s, it exits with %d:\n%s", what, stage, code, out)
			}
		}
	}
}

// TestScripts/checkpoint-wait has the same with --wait.
func TestCheckpointWithAFileSaysThatTheKeyHasChanged(t *testing.T) {
	r := newSigningRound(t)
	away := standing{key: r.Genesis(), stage: call.Expired}
	before := standing{key: r.Renew(away.key), stage: call.Member}
	after := standing{key: r.Renew(before.key), stage: call.Member}
	last := r.Network.Latest().Threshold - 1
	r.place(before, away, before)
	if code, out := r.sign(0, last); code != exitUnhealthy || strings.Contains(out, "sign again") {
		t.Fatalf("with a signature missing it exits with %d:\n%s", code, out)
	}
	r.place(after, away, after)
	code, out := r.sign(last, last+1)
	if code != exitUnhealthy || !strings.Contains(out, "must sign again") || !strings.Contains(out, "--wait") {
		t.Errorf("at another key it exits with %d:\n%s", code, out)
	}

	// The file still has the first signatures, in case the last operator had only named the wrong node.
	r.place(before, away, before)
	if code, out := r.sign(last, last+1); code != 0 {
		t.Errorf("back at the first key it exits with %d:\n%s", code, out)
	}
}
